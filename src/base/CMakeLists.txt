talvik_add_library(base fmt::fmt spdlog::spdlog PkgConfig::isal Threads::Threads)
