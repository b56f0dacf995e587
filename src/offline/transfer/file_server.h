// The interface of libtalvik_xrootd.so. Only a transfer to a URL loads that module, so that the
// nodes do not load the XRootD client.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

namespace talvik {

/// A directory on a server. Each `path` is relative to it. The methods are thread-safe, and throw
/// std::runtime_error if the server fails, refuses or does not answer.
class FileServer {
 public:
  /// Returns the next bytes of a file, or none at its end.
  using ChunkSource = std::function<std::span<const uint8_t>()>;
  using ChunkSink = std::function<bool(std::span<const uint8_t>)>;

  struct Attributes {
    uint64_t size = 0;
    uint64_t modification_time_s = 0;
    bool operator==(const Attributes&) const = default;
  };

  virtual ~FileServer() = default;

  /// Returns `std::nullopt` if the file does not exist.
  virtual std::optional<Attributes> read_attributes(const std::string& path) const = 0;
  bool has_file(const std::string& path) const { return read_attributes(path).has_value(); }
  /// Passes the contents in order, until `write_chunk` returns false. Returns false if the file
  /// does not exist.
  virtual bool read_file(const std::string& path, size_t chunk_size,
                         const ChunkSink& write_chunk) const = 0;
  /// Returns up to the first 4 KiB, or `std::nullopt` if the file does not exist.
  std::optional<std::string> read_text(const std::string& path) const {
    std::string text;
    const auto assign_text = [&](std::span<const uint8_t> chunk) {
      text.assign(chunk.begin(), chunk.end());
      return false;
    };
    return read_file(path, 4096, assign_text) ? std::optional(text) : std::nullopt;
  }
  /// Creates, syncs and closes the file, and creates its directories. Returns false if it exists.
  virtual bool create_file(const std::string& path, const ChunkSource& read_chunk) const = 0;
  virtual void rename_file(const std::string& path, const std::string& new_path) const = 0;
  virtual void remove_file(const std::string& path) const = 0;
  /// Asks the server for the checksum of its file.
  virtual uint32_t query_adler32(const std::string& path) const = 0;
};

}  // namespace talvik

/// The caller owns the result. Returns null if `url` is malformed.
extern "C" talvik::FileServer* talvik_open_file_server(const char* url);
