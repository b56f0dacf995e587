#include <XrdCl/XrdClDefaultEnv.hh>
#include <XrdCl/XrdClFile.hh>
#include <XrdCl/XrdClFileSystem.hh>
#include <charconv>
#include <memory>
#include <stdexcept>
#include <vector>

#include "offline/transfer/file_server.h"

namespace talvik {
namespace {

bool has_error(const XrdCl::XRootDStatus& status, XErrorCode code) {
  return status.code == XrdCl::errErrorResponse && status.errNo == static_cast<uint32_t>(code);
}

class XrootdServer final : public FileServer {
 public:
  explicit XrootdServer(const XrdCl::URL& url)
      : origin_(url.GetProtocol() + "://" + url.GetHostId() + "/"),
        directory_(url.GetPath() + "/"),
        file_system_(url) {}

  std::optional<Attributes> read_attributes(const std::string& path) const override {
    XrdCl::StatInfo* information = nullptr;
    const XrdCl::XRootDStatus status = file_system_.Stat(directory_ + path, information);
    const std::unique_ptr<XrdCl::StatInfo> owned_information(information);
    if (has_error(status, kXR_NotFound)) return std::nullopt;
    check_status(status, "stat", path);
    return Attributes{information->GetSize(), information->GetModTime()};
  }

  bool read_file(const std::string& path, size_t chunk_size,
                 const ChunkSink& write_chunk) const override {
    XrdCl::File file;
    const XrdCl::XRootDStatus status = file.Open(get_url(path), XrdCl::OpenFlags::Read);
    if (has_error(status, kXR_NotFound)) return false;
    check_status(status, "open", path);
    std::vector<uint8_t> chunk(chunk_size);
    uint32_t size = 0;
    for (uint64_t offset = 0;; offset += size) {
      check_status(file.Read(offset, chunk.size(), chunk.data(), size), "read", path);
      if (size == 0 || !write_chunk({chunk.data(), size})) break;
    }
    check_status(file.Close(), "close", path);
    return true;
  }

  bool create_file(const std::string& path, const ChunkSource& read_chunk) const override {
    using Flags = XrdCl::OpenFlags;
    using Access = XrdCl::Access;
    XrdCl::File file;
    // With POSC, the server removes a file whose writer disconnects.
    const XrdCl::XRootDStatus status =
        file.Open(get_url(path), Flags::New | Flags::MakePath | Flags::POSC,
                  Access::UR | Access::UW | Access::GR | Access::OR);
    if (has_error(status, kXR_ItExists)) return false;
    check_status(status, "create", path);
    uint64_t offset = 0;
    for (auto chunk = read_chunk(); !chunk.empty(); offset += chunk.size(), chunk = read_chunk())
      check_status(file.Write(offset, chunk.size(), chunk.data()), "write", path);
    check_status(file.Sync(), "sync", path);
    check_status(file.Close(), "close", path);
    return true;
  }

  void rename_file(const std::string& path, const std::string& new_path) const override {
    check_status(file_system_.Mv(directory_ + path, directory_ + new_path), "rename", path);
  }

  void remove_file(const std::string& path) const override {
    check_status(file_system_.Rm(directory_ + path), "remove", path);
  }

  uint32_t query_adler32(const std::string& path) const override {
    XrdCl::Buffer request;
    request.FromString(directory_ + path + "?cks.type=adler32");
    XrdCl::Buffer* response = nullptr;
    check_status(file_system_.Query(XrdCl::QueryCode::Checksum, request, response),
                 "query the adler32 of", path);
    const std::string text = std::unique_ptr<XrdCl::Buffer>(response)->ToString();
    constexpr std::string_view kPrefix = "adler32 ";
    uint32_t checksum = 0;
    if (!text.starts_with(kPrefix) ||
        std::from_chars(text.data() + kPrefix.size(), text.data() + text.size(), checksum, 16).ec !=
            std::errc()) {
      throw std::runtime_error("expected the adler32 of " + get_url(path) + ", but got " + text);
    }
    return checksum;
  }

 private:
  std::string get_url(const std::string& path) const { return origin_ + directory_ + path; }

  void check_status(const XrdCl::XRootDStatus& status, const char* operation,
                    const std::string& path) const {
    if (status.IsOK()) return;
    std::string cause = status.ToStr();
    if (cause.ends_with('\n')) cause.pop_back();
    throw std::runtime_error(std::string("cannot ") + operation + " " + get_url(path) + ": " +
                             cause);
  }

  std::string origin_;
  std::string directory_;
  mutable XrdCl::FileSystem file_system_;
};

}  // namespace
}  // namespace talvik

talvik::FileServer* talvik_open_file_server(const char* url) {
  // The transfer repeats what fails. By default, the client would take 10 minutes to report an
  // absent server, and then refuse it for 30. The XRD_* variables override these values.
  XrdCl::Env* environment = XrdCl::DefaultEnv::GetEnv();
  environment->PutInt("ConnectionRetry", 1);
  environment->PutInt("ConnectionWindow", 10);
  environment->PutInt("StreamErrorWindow", 0);
  const XrdCl::URL parsed(url);
  return parsed.IsValid() ? new talvik::XrootdServer(parsed) : nullptr;
}
