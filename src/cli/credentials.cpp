#include "etcd/credentials.h"

#include <fmt/format.h>

#include "cli/subcommand.h"

namespace talvik {
namespace {

struct CredentialsOptions {
  std::string directory;
  std::vector<std::string> etcd_hosts{"127.0.0.1", "localhost"};
};

void print_security_table(const CredentialsOptions& options) {
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  fmt::print(
      "# Copy the directory to each host, and add this table to the cluster file.\n"
      "# The certificates are valid for etcd members on: {}\n"
      "[security]\nsecret_file = {:?}\napi_token_file = {:?}\ntls_directory = {:?}\n",
      fmt::join(options.etcd_hosts, " "), (directory / kSecretFileName).string(),
      (directory / kApiTokenFileName).string(), directory.string());
}

SubcommandAction define_credentials(CLI::App& parser) {
  auto options = std::make_shared<CredentialsOptions>();
  parser.add_option("directory", options->directory, "Output directory")->required();
  parser
      .add_option("etcd_hosts", options->etcd_hosts,
                  "Address of each etcd host, spare ones too, as in the cluster file")
      ->capture_default_str();
  return [options] {
    generate_credentials(options->directory, options->etcd_hosts);
    print_security_table(*options);
    return 0;
  };
}

const bool kRegistered = register_subcommand(
    "credentials", "Generate the cluster secret, the API token and etcd's certificates",
    define_credentials);

}  // namespace
}  // namespace talvik
