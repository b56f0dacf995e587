#include "etcd/credentials.h"

#include <fmt/format.h>

#include "cli/subcommand.h"

namespace talvik {
namespace {

struct CredentialsOptions {
  std::string directory;
  std::vector<std::string> hosts{"127.0.0.1", "localhost"};
};

void print_security_table(const CredentialsOptions& options) {
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  fmt::print(
      "# Copy the directory to each host, and add this table to the cluster file.\n"
      "# The certificates are valid for etcd members and consoles on: {}\n"
      "[security]\nsecret_file = {:?}\napi_token_file = {:?}\ntls_directory = {:?}\n",
      fmt::join(options.hosts, " "), (directory / kSecretFileName).string(),
      (directory / kApiTokenFileName).string(), directory.string());
}

SubcommandAction define_credentials(CLI::App& parser) {
  auto options = std::make_shared<CredentialsOptions>();
  parser.add_option("directory", options->directory, "Output directory")->required();
  parser
      .add_option("hosts", options->hosts,
                  "Address of each etcd and manager host, spare ones too, as in the cluster file")
      ->capture_default_str();
  return [options] {
    generate_credentials(options->directory, options->hosts);
    print_security_table(*options);
    return 0;
  };
}

const bool kRegistered = register_subcommand(
    "credentials", "Generate the cluster secret, the API token and the TLS certificates",
    define_credentials);

}  // namespace
}  // namespace talvik
