talvik_add_library(common fmt::fmt spdlog::spdlog PkgConfig::isal Threads::Threads)
