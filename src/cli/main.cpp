#include <cstdlib>

#include "cli/subcommand.h"

int main(int argc, char** argv) {
  // gRPC's default resolver waits for the name server even for a host in /etc/hosts.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  return talvik::run_subcommand(argc, argv);
}
