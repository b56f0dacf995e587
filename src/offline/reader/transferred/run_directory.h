// The directory of one run at a destination of `talvik transfer` (docs/internals/formats.md):
//
//   run.json                     the run's identity
//   streams/STREAM/*.tvx         the stream files
//   blocks/block-000000.json     a block's manifest, written once its files are verified
//   records/                     the run's ledger files and trigger record
//   complete.json                written last
//   incomplete.json              written instead, if pruned blocks are missing
#pragma once

#include "offline/reader/transferred/stream_file.h"

namespace talvik {

/// Tells runs with the same number from different clusters apart.
std::string compute_run_id(const RunStart& start);

inline constexpr const char* kDestinationIdentityFile = ".talvik-destination";
/// In a destination. It has an empty subdirectory for each run that was ever transferred there.
inline constexpr const char* kClaimedRunsDirectory = ".talvik-runs";

/// Returns `std::nullopt` if the file is missing, or empty as in a release without identities.
std::optional<DestinationId> read_destination_id(const std::filesystem::path& destination);

struct RunIdentity {
  RunNumber run = 0;
  std::string run_id;
  /// The lower luminosity blocks were pruned before the transfer to this destination began.
  uint32_t first_block = 0;
};

struct ManifestFile {
  std::string stream;
  uint64_t size = 0;
  uint64_t event_count = 0;
  uint32_t crc32c = 0;
  std::optional<uint32_t> adler32 = 1;  ///< Unset in the manifest of an earlier release.
};

struct LuminosityBlockManifest {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  EventNumber first_event = 0;
  EventNumber end_event = 0;
  std::vector<ManifestFile> files;
};

struct RunCompletion {
  uint32_t block_count = 0;
  /// The directory has had every manifest. Earlier releases wrote `complete.json` without that
  /// check, and without this field.
  bool has_all_blocks = false;
};

std::string format_run_identity(const RunIdentity& identity);
std::string format_block_manifest(const LuminosityBlockManifest& manifest);
std::string format_completion(const RunCompletion& completion);

/// Returns a path such as "streams/physics/run-000001-block-000007-physics.tvx".
std::string get_stream_file_path(RunNumber run, uint32_t block, const std::string& stream);

/// The `read` functions return `std::nullopt` if their file does not exist, and throw
/// std::runtime_error if it is malformed.
class RunDirectory {
 public:
  explicit RunDirectory(std::filesystem::path path) : path_(std::move(path)) {}
  RunDirectory(const std::filesystem::path& destination, RunNumber run)
      : path_(destination / get_run_directory_name(run)) {}

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_identity_path() const { return path_ / "run.json"; }
  std::filesystem::path get_manifest_path(uint32_t block) const;
  std::filesystem::path get_records_path() const { return path_ / "records"; }
  std::filesystem::path get_completion_path() const { return path_ / "complete.json"; }
  std::filesystem::path get_incompletion_path() const { return path_ / "incomplete.json"; }

  std::optional<RunIdentity> read_identity() const;
  std::optional<LuminosityBlockManifest> read_manifest(uint32_t block) const;
  /// Reads `complete.json`. A malformed one counts as absent, so that a transfer replaces it.
  std::optional<RunCompletion> read_completion() const;
  /// Returns the number of luminosity blocks of a run whose transfer has ended.
  std::optional<uint32_t> read_block_count() const;
  /// Returns the luminosity blocks that have a manifest, in order.
  std::vector<uint32_t> list_blocks() const;
  /// Throws std::runtime_error if the file is missing, damaged, or not the one that `file` lists.
  StreamFilePointer open_file(const LuminosityBlockManifest& manifest, const ManifestFile& file,
                              bool bypass_cache = false) const;

 private:
  std::filesystem::path path_;
};

/// `path` is a destination, or the directory of one run in it.
std::optional<RunDirectory> find_run_directory(const std::filesystem::path& path, RunNumber run);
/// Returns the runs for which find_run_directory succeeds, in order.
std::vector<RunNumber> list_run_directories(const std::filesystem::path& path);
/// Returns the runs whose directory in `destination` has transferred files, but no `run.json`.
std::vector<RunNumber> list_unidentified_runs(const std::filesystem::path& destination);

}  // namespace talvik
