#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace talvik {

/// Throws InputError if write_report could not write `path` once `created_directory` exists.
void check_report_path(const std::filesystem::path& path,
                       const std::filesystem::path& created_directory = {});

void write_report(const std::filesystem::path& path, const nlohmann::json& report);

}  // namespace talvik
