#include "etcd/credentials.h"

#include <fmt/format.h>

#include "base/types.h"
#include "cli/subcommand.h"
#include "deploy/credential_bundle.h"

namespace talvik {
namespace {

struct CredentialsOptions {
  std::string directory;
  std::vector<std::string> hosts{"127.0.0.1", "localhost"};
  std::string output_directory;
  std::string token_role;
  std::vector<std::string> bundle_roles;
};

void print_security_table(const CredentialsOptions& options) {
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  fmt::print(
      "# Give each host its `talvik credentials bundle`, and add this table to the cluster file.\n"
      "# The certificates are valid for etcd members and consoles on: {}\n"
      "[security]\nsecret_file = {:?}\napi_token_file = {:?}\ntls_directory = {:?}\n",
      fmt::join(options.hosts, " "), (directory / kSecretFileName).string(),
      (directory / kApiTokenFileName).string(), directory.string());
}

SubcommandAction define_credentials(CLI::App& parser) {
  auto options = std::make_shared<CredentialsOptions>();
  parser.add_option("directory", options->directory, "Output directory");
  parser
      .add_option("hosts", options->hosts,
                  "Address of each etcd and manager host, spare ones too, as in the cluster file")
      ->capture_default_str();
  CLI::App* token = parser.add_subcommand("token", "Print the API token of a role");
  token
      ->add_option("directory", options->directory,
                   "The credentials, or a local cluster's data directory")
      ->required();
  token->add_option("--role", options->token_role)
      ->required()
      ->check(
          CLI::IsMember(std::vector<std::string>(kTokenRoleNames.begin(), kTokenRoleNames.end())));
  CLI::App* bundle =
      parser.add_subcommand("bundle", "Copy the credentials that a host or an operator needs");
  bundle->add_option("directory", options->directory, "The credentials")->required();
  bundle->add_option("output", options->output_directory, "Output directory")->required();
  bundle
      ->add_option("--role", options->bundle_roles,
                   "The roles of the host's nodes, or read, shift, transfer or admin")
      ->required()
      ->delimiter(',');
  parser.require_subcommand(0, 1);
  return [options, token, bundle] {
    if (token->parsed()) {
      fmt::print("{}\n", read_role_token(options->directory,
                                         parse_token_role(options->token_role).value()));
      return 0;
    }
    if (bundle->parsed()) {
      const TokenRole role = write_credential_bundle(options->directory, options->output_directory,
                                                     options->bundle_roles);
      fmt::print("wrote {}, with the {} token\n", options->output_directory,
                 get_token_role_name(role));
      return 0;
    }
    if (options->directory.empty()) throw InputError("directory is required");
    generate_credentials(options->directory, options->hosts);
    print_security_table(*options);
    return 0;
  };
}

const bool kRegistered = register_subcommand(
    "credentials", "Generate the cluster secret, the API tokens and the TLS certificates",
    define_credentials);

}  // namespace
}  // namespace talvik
