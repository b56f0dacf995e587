// The names of the files that `talvik credentials` writes.
#pragma once

namespace talvik {

inline constexpr const char* kSecretFileName = "secret";
inline constexpr const char* kApiTokenFileName = "api_token";
inline constexpr const char* kAuthorityFileName = "ca.crt";
inline constexpr const char* kApiCertificateFileName = "api.crt";
inline constexpr const char* kApiKeyFileName = "api.key";

/// Talvik's clients verify this name in the API certificate instead of the server's address, so
/// that a host can join the cluster without a new certificate.
inline constexpr const char* kApiServerName = "talvik-api";

}  // namespace talvik
