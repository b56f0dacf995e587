#include "http/tls.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

#include "base/types.h"
#include "config/credential_files.h"

namespace talvik {
namespace {

void check_loaded(int result, const std::filesystem::path& path) {
  if (result == 1) return;
  const auto error = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_SYSTEM_ERROR(error) ? std::strerror(ERR_GET_REASON(error))
                                               : ERR_reason_error_string(error);
  throw InputError(
      fmt::format("security.tls_directory: cannot load {}: {}; `talvik credentials` generates it",
                  path.string(), reason != nullptr ? reason : "invalid file"));
}

}  // namespace

std::shared_ptr<SSL_CTX> create_server_context(const std::filesystem::path& tls_directory) {
  if (tls_directory.empty()) return nullptr;
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context) throw std::bad_alloc();
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  const std::filesystem::path certificate = tls_directory / kApiCertificateFileName;
  const std::filesystem::path key = tls_directory / kApiKeyFileName;
  check_loaded(SSL_CTX_use_certificate_chain_file(context.get(), certificate.c_str()), certificate);
  check_loaded(SSL_CTX_use_PrivateKey_file(context.get(), key.c_str(), SSL_FILETYPE_PEM), key);
  return context;
}

void require_cluster_certificate(SSL_CTX* context, const std::filesystem::path& tls_directory) {
  const std::filesystem::path authority = tls_directory / kAuthorityFileName;
  check_loaded(SSL_CTX_load_verify_file(context, authority.c_str()), authority);
  if (X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(context), kApiServerName, 0) != 1) {
    throw std::bad_alloc();
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
}

}  // namespace talvik
