// A destination on an XRootD server. It gets the verified files of a directory
// (docs/reference/transfer.md).
#pragma once

#include "offline/transfer/destination.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/file_server.h"

namespace talvik {

/// True if `text` has the scheme root or roots.
bool is_remote_url(std::string_view text);

/// A file that was verified on a server.
struct RemoteFile {
  std::shared_ptr<const FileServer> server;
  std::string path;
  std::optional<FileServer::Attributes> attributes;  ///< From before its checksum was compared.

  /// False if the server has lost or changed it since. Throws std::runtime_error if that fails.
  bool is_current() const;
};

struct MirroredRecords {
  std::vector<RemoteFile> files;
  std::string gap;  ///< Unless it is empty, it names the blocks that the server lacks.
};

/// Thread-safe. The functions throw std::runtime_error if the server fails or does not answer.
class RemoteDestination {
 public:
  /// Gives `url` an identity unless it has one, and permits pruning to it.
  static RemoteDestination format(const std::string& url);
  /// Applies the rules of open_destinations.
  static RemoteDestination open(const std::string& url, const TransferOptions& options,
                                const DestinationTable& recorded);

  const std::string& get_url() const { return url_; }
  DestinationId get_id() const { return id_; }
  Command create_add_command() const;

  /// Throws InputError if another cluster has claimed the run of `directory` here.
  void claim_run(const ClaimedDirectory& directory) const;
  /// Throws unless the identity and that claim are still there.
  void check_claim(const ClaimedDirectory& directory) const;
  bool is_complete(const ClaimedDirectory& directory) const;
  /// Returns the server's version of the file `path` of `directory`, if it has one.
  std::optional<Bytes> read_file(const ClaimedDirectory& directory,
                                 const std::filesystem::path& path) const;
  /// Likewise for a stream file, which it downloads to `directory` without a name. Returns null if
  /// the server lacks it, or its index is damaged.
  StreamFilePointer download_stream_file(const ClaimedDirectory& directory,
                                         const std::filesystem::path& path) const;
  /// Uploads each of `files`, which are in `directory`, unless the server has it already.
  std::vector<RemoteFile> mirror_files(const ClaimedDirectory& directory,
                                       const std::vector<FileStamp>& files) const;
  /// Uploads each file of the block that the server lacks, and compares its checksum of all. For a
  /// stream file that has left `directory`, it takes the manifest's checksum. It throws rather than
  /// replace a file that has an event which `directory` has lost.
  std::vector<RemoteFile> mirror_block(const ClaimedDirectory& directory, uint32_t block) const;
  /// Does that for the run's other files, and for each block whose manifest the server lacks. Then
  /// it marks the run as complete or incomplete there. With `checks_all_blocks`, it also compares
  /// the other blocks, and throws for a gap that `options` does not accept.
  MirroredRecords mirror_records(const ClaimedDirectory& directory, const TransferOptions& options,
                                 bool checks_all_blocks) const;

 private:
  /// Throws InputError if `url` is malformed.
  explicit RemoteDestination(const std::string& url);

  /// Returns the contents of `path`, which are `text` unless it existed.
  std::string claim_file(const std::string& path, std::string_view text) const;
  std::optional<DestinationId> read_id() const;
  void create_id();
  void check_identity(DestinationId expected_id, const char* advice) const;
  /// With `crc32c`, it throws if the local file `path` has another checksum.
  RemoteFile mirror_file(const std::filesystem::path& path, const std::string& target,
                         std::optional<uint32_t> crc32c = std::nullopt) const;
  RemoteFile mirror_raw_file(const ClaimedDirectory& directory,
                             const std::filesystem::path& path) const;
  /// True if `directory` has the manifest, and it or the server has each of its stream files.
  bool can_mirror_block(const ClaimedDirectory& directory, uint32_t block) const;
  void publish_completion(const ClaimedDirectory& directory, RunCompletion completion) const;

  std::string url_;
  std::shared_ptr<const FileServer> server_;
  DestinationId id_ = 0;
};

}  // namespace talvik
