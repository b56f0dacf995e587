#include "deploy/credential_bundle.h"

#include <fmt/format.h>

#include <set>

#include "config/load.h"
#include "etcd/credentials.h"
#include "etcd/etcd_endpoints.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> list_node_files(Role role) {
  const TlsFiles member = get_tls_files({}, TlsIdentity::kMember);
  const TlsFiles client = get_tls_files({}, TlsIdentity::kClient);
  switch (role) {
    case Role::kEtcd:
      return {member.certificate, member.key};
    case Role::kManager:
      return {kSecretFileName, kApiCertificateFileName, kApiKeyFileName, client.certificate,
              client.key};
    case Role::kTrigger:
    case Role::kStorage:
      return {kSecretFileName, kApiCertificateFileName, kApiKeyFileName};
    default:
      return {kSecretFileName};
  }
}

TokenRole get_node_token_role(Role role) {
  if (role == Role::kManager) return TokenRole::kAdmin;
  // It commits the losses of a transfer that ran while the cluster was stopped.
  return role == Role::kStorage ? TokenRole::kTransfer : TokenRole::kRead;
}

}  // namespace

std::string read_role_token(const fs::path& directory, TokenRole role) {
  const std::string token = read_secret(directory / kApiTokenFileName, "the API token");
  return derive_token(role == TokenRole::kAdmin ? token : decode_token(token), role);
}

TokenRole write_credential_bundle(const fs::path& directory, const fs::path& output_directory,
                                  const std::vector<std::string>& roles) {
  std::set<fs::path> names{kAuthorityFileName};
  std::set<TokenRole> token_roles{TokenRole::kRead};
  for (const std::string& name : roles) {
    if (const std::optional<TokenRole> token_role = parse_token_role(name)) {
      token_roles.insert(*token_role);
    } else if (const std::optional<Role> role = parse_role(name)) {
      for (const fs::path& file_name : list_node_files(*role)) names.insert(file_name);
      token_roles.insert(get_node_token_role(*role));
    } else {
      throw InputError(fmt::format(
          "role \"{}\" is not one of trigger, readout, manager, filter, storage, etcd, {}", name,
          fmt::join(kTokenRoleNames, ", ")));
    }
  }
  const TokenRole token_role = *token_roles.rbegin();
  if (token_role == TokenRole::kTransfer && token_roles.contains(TokenRole::kShift))
    throw InputError("only the admin token may both run a shift and transfer; make two bundles");
  std::vector<CredentialFile> files{
      {output_directory / kApiTokenFileName, read_role_token(directory, token_role) + "\n"}};
  for (const fs::path& name : names) {
    files.push_back({output_directory / name, read_text_file(directory / name, "the credential"),
                     name.extension() != ".crt"});
  }
  write_credentials(output_directory, files);
  return token_role;
}

}  // namespace talvik
