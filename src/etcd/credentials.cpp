#include "etcd/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include "base/paths.h"
#include "base/system.h"
#include "config/sections.h"
#include "config/syntax/ipv4.h"
#include "etcd/etcd_endpoints.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Stream = std::unique_ptr<BIO, decltype(&BIO_free)>;
/// Each is a numeric identifier and a value in OpenSSL's configuration syntax.
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kValidityDays = 3650;
constexpr int kClockToleranceDays = 1;
constexpr mode_t kPrivateMode = 0600;
constexpr mode_t kPublicMode = 0644;

struct Identity {
  Key key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free};
  Certificate certificate{X509_new(), X509_free};
};

void check_openssl(bool succeeded, std::string_view operation) {
  if (succeeded) return;
  throw std::runtime_error(
      fmt::format("cannot {}: {}", operation, ERR_error_string(ERR_get_error(), nullptr)));
}

/// Returns a self-signed identity if `issuer` is null.
Identity create_identity(const char* common_name, const Identity* issuer,
                         const Extensions& extensions) {
  Identity identity;
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  X509* certificate = identity.certificate.get();
  X509_NAME* subject = X509_get_subject_name(certificate);
  check_openssl(
      identity.key && X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), draw_system_random()) == 1 &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockToleranceDays, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
          X509_NAME_add_entry_by_NID(subject, NID_commonName, MBSTRING_ASC,
                                     view_text(common_name).data(), -1, -1, 0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
          X509_set_pubkey(certificate, identity.key.get()) == 1,
      "create a certificate");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str());
    const bool added = extension != nullptr && X509_add_ext(certificate, extension, -1) == 1;
    X509_EXTENSION_free(extension);
    check_openssl(added, "add the certificate extension " + value);
  }
  check_openssl(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0, "sign a certificate");
  return identity;
}

Identity create_leaf(const char* common_name, const Identity& authority, Extensions extensions) {
  extensions.emplace_back(NID_basic_constraints, "critical,CA:FALSE");
  extensions.emplace_back(NID_key_usage, "critical,digitalSignature");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  return create_identity(common_name, &authority, extensions);
}

std::string format_pem(const auto& write) {
  const Stream stream(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(stream && write(stream.get()) == 1, "encode PEM");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(stream.get(), &data);
  return {data, size};
}

std::string format_certificate(const Identity& identity) {
  return format_pem([&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
}

std::string format_key(const Identity& identity) {
  return format_pem([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string generate_token() {
  std::array<uint8_t, 32> bytes{};
  check_openssl(RAND_priv_bytes(bytes.data(), bytes.size()) == 1, "draw random bytes");
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    try {
      names.push_back((parse_ipv4_address(host) ? "IP:" : "DNS:") + parse_name(host));
    } catch (const InputError& error) {
      throw InputError(fmt::format("host \"{}\": {}", host, error.what()));
    }
  }
  return fmt::format("{}", fmt::join(names, ","));
}

std::vector<CredentialFile> create_files(const fs::path& directory,
                                         const std::vector<std::string>& hosts) {
  const Identity authority = create_identity("talvik-ca", nullptr,
                                             {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                              {NID_key_usage, "critical,keyCertSign"},
                                              {NID_subject_key_identifier, "hash"}});
  const Identity member = create_leaf(kMemberCommonName, authority,
                                      {{NID_ext_key_usage, "serverAuth,clientAuth"},
                                       {NID_subject_alt_name, format_alternative_names(hosts)}});
  const Identity client =
      create_leaf("talvik-client", authority, {{NID_ext_key_usage, "clientAuth"}});
  std::vector<std::string> api_names = hosts;
  api_names.emplace_back(kApiServerName);
  const Identity api = create_leaf(kApiServerName, authority,
                                   {{NID_ext_key_usage, "serverAuth"},
                                    {NID_subject_alt_name, format_alternative_names(api_names)}});
  const TlsFiles member_files = get_tls_files(directory, TlsIdentity::kMember);
  const TlsFiles client_files = get_tls_files(directory, TlsIdentity::kClient);
  return {{directory / kSecretFileName, generate_token()},
          {directory / kApiTokenFileName, generate_token()},
          {directory / kApiCertificateFileName, format_certificate(api), /*is_private=*/false},
          {directory / kApiKeyFileName, format_key(api)},
          {member_files.authority, format_certificate(authority), /*is_private=*/false},
          {member_files.certificate, format_certificate(member), /*is_private=*/false},
          {member_files.key, format_key(member)},
          {client_files.certificate, format_certificate(client), /*is_private=*/false},
          {client_files.key, format_key(client)}};
}

void write_new_file(const CredentialFile& output) {
  const FileDescriptor file(open(output.path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                 output.is_private ? kPrivateMode : kPublicMode));
  check_system_call(file &&
                        write(file.get(), output.contents.data(), output.contents.size()) ==
                            std::ssize(output.contents) &&
                        fsync(file.get()) == 0,
                    "write " + output.path.string());
}

}  // namespace

void generate_credentials(const fs::path& directory, const std::vector<std::string>& hosts) {
  write_credentials(directory, create_files(directory, hosts));
}

void write_credentials(const fs::path& directory, const std::vector<CredentialFile>& files) {
  try {
    for (const CredentialFile& file : files) {
      if (!fs::exists(fs::symlink_status(file.path))) continue;
      throw InputError(
          fmt::format("{} exists; credentials are never overwritten, so name another "
                      "directory",
                      file.path.string()));
    }
    if (!fs::is_directory(directory)) {
      create_durable_directories(directory);
      fs::permissions(directory, fs::perms::owner_all);
    }
    for (const CredentialFile& file : files) write_new_file(file);
    sync_path(directory);
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

void check_certificate(const fs::path& path, const std::string& host) {
  const Stream stream(BIO_new_file(path.c_str(), "r"), BIO_free);
  const Certificate certificate(
      stream ? PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  if (!certificate) throw InputError(fmt::format("{} is not a PEM certificate", path.string()));
  if (X509_cmp_current_time(X509_get0_notBefore(certificate.get())) >= 0 ||
      X509_cmp_current_time(X509_get0_notAfter(certificate.get())) <= 0) {
    throw InputError(fmt::format("{} has expired or is not yet valid", path.string()));
  }
  if (X509_check_ip_asc(certificate.get(), host.c_str(), 0) != 1 &&
      X509_check_host(certificate.get(), host.c_str(), 0, 0, nullptr) != 1) {
    throw InputError(
        fmt::format("{} is not valid for host {}; pass every etcd host to `talvik credentials`",
                    path.string(), host));
  }
}

}  // namespace talvik
