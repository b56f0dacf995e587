// HTTPS with the cluster's own certificate authority.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

namespace talvik {

/// Returns a context with the API certificate in `tls_directory`, or null if that path is empty.
/// Throws InputError if the certificate or its key is unusable.
std::shared_ptr<SSL_CTX> create_server_context(const std::filesystem::path& tls_directory);

/// Makes a handshake fail, before any request is sent, unless the server has the API certificate of
/// the authority in `tls_directory`. Throws InputError if that is unreadable.
void require_cluster_certificate(SSL_CTX* context, const std::filesystem::path& tls_directory);

}  // namespace talvik
