#include "config/load.h"

#include <fmt/core.h>

#include <cstring>
#include <fstream>

#include "config/released_config.h"
#include "config/scenario/reader.h"

namespace talvik {
namespace {

constexpr size_t kMaxFileSize = 1 << 20;
/// Config::text has a line, and up to 17 digits, for each number of an array.
constexpr size_t kMaxResolvedSize = 3 << 20;
/// The launcher adds the placement of the nodes.
constexpr size_t kMaxLauncherFileSize = kMaxResolvedSize + kMaxFileSize;
constexpr size_t kMinSecretSize = 16;
/// An event travels to storage in one message of at most 1 GiB, with its index and products.
constexpr uint64_t kMaxEventSize = 1'000'000'000;

void read_root(TableReader& root, Config& config) {
  root.reserve_keys(kScenarioKeys);
  read_experiment(root, config);
  read_workload(root, config);
  const NodeTargets node_targets = read_deployment(root, config);
  read_testbed(root, node_targets, config);
}

Config read_config(std::string_view text, const std::string& name,
                   const std::vector<std::string>& overrides,
                   TableReader::UnknownKeys unknown_keys) {
  Config config;
  TableReader::Document document = TableReader::read_document(
      text, name, overrides, unknown_keys, [&](TableReader& root) { read_root(root, config); });
  config.text = std::move(document.text);
  config.resolved_keys = std::move(document.resolved_keys);
  config.scenario.keys = std::move(document.reserved_keys);
  return config;
}

/// These conditions apply to a file that is to be run, but not to the record of an earlier run.
void check_runnable(const Config& config, const std::filesystem::path& path,
                    bool is_launcher_file) {
  if (config.text.find('=') == std::string::npos) {
    throw InputError(fmt::format("{} is empty: it sets no key", path.string()));
  }
  if (!is_launcher_file && config.text.size() > kMaxResolvedSize) {
    throw InputError(fmt::format(
        "{} takes {} bytes with one array element per line, and the limit is {}; let the plug-in "
        "read long tables from a file",
        path.string(), config.text.size(), kMaxResolvedSize));
  }
  if (config.playback && std::ranges::any_of(config.scenario.generator.type_fractions,
                                             [](TypeFraction type) { return type.fraction > 0; })) {
    throw InputError(
        fmt::format("{}: a playback has only trigger type 0, so trigger.type.fraction must be 0",
                    path.string()));
  }
  if (const uint64_t size = get_max_event_size(config); size > kMaxEventSize) {
    throw InputError(fmt::format(
        "{}: the largest event is {} (the sum of fragments.max_size over {} readouts), above the "
        "limit of {} for a stored event; lower fragments.max_size or fragments.mean_size",
        path.string(), format_size(size), config.cluster.readouts, format_size(kMaxEventSize)));
  }
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path, std::string_view description) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 4096> chunk{};
  while (file) {
    file.read(chunk.data(), chunk.size());
    text.append(chunk.data(), file.gcount());
    const size_t limit = text.starts_with(kClusterFileHeader) ? kMaxLauncherFileSize : kMaxFileSize;
    if (text.size() > limit)
      throw InputError(
          fmt::format("{} {} exceeds {} MiB", description, path.string(), limit >> 20));
  }
  if (!file.eof()) {
    throw InputError(
        fmt::format("cannot read {} {}: {}", description, path.string(), std::strerror(errno)));
  }
  return text;
}

Config parse_config(std::string_view text, const std::string& name,
                    const std::vector<std::string>& overrides) {
  return read_config(text, name, overrides, TableReader::UnknownKeys::kRefuse);
}

Config parse_recorded_config(std::string_view text, const std::string& name) {
  return read_config(remove_aggregators(quote_released_keys(text)), name, {},
                     TableReader::UnknownKeys::kRemove);
}

Duration read_recorded_latency_limit(std::string_view text) {
  try {
    return parse_recorded_config(text, "the recorded configuration").manager.latency_limit;
  } catch (const InputError&) {
    return kDefaultLatencyLimit;
  }
}

std::string read_secret(const std::filesystem::path& path, std::string_view key) {
  if (path.empty()) return {};
  std::string secret = read_text_file(path, key);
  secret.erase(secret.find_last_not_of(" \t\r\n") + 1);
  if (secret.size() < kMinSecretSize) {
    throw InputError(
        fmt::format("{} {} must have at least {} characters", key, path.string(), kMinSecretSize));
  }
  return secret;
}

Config load_config(const std::filesystem::path& path, const std::vector<std::string>& overrides) {
  const std::string text = read_text_file(path, "the configuration");
  Config config = parse_config(text, path, overrides);
  check_runnable(config, path, text.starts_with(kClusterFileHeader));
  // An operator's credentials lack the secret. See check_secret.
  if (std::error_code error; exists(config.security.secret_file, error) || error)
    config.cluster.secret = read_secret(config.security.secret_file, "security.secret_file");
  config.security.api_token =
      read_secret(config.security.api_token_file, "security.api_token_file");
  return config;
}

void check_secret(const Config& config) {
  if (config.security.secret_file.empty() || !config.cluster.secret.empty()) return;
  throw InputError(fmt::format("security.secret_file {} does not exist, but a node needs it",
                               config.security.secret_file.string()));
}

void copy_selection(Config& config, const Config& source) {
  config.selection = source.selection;
  config.scenario.selection = source.scenario.selection;
}

}  // namespace talvik
