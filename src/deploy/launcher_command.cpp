#include "deploy/launcher_command.h"

#include "http/local_token.h"

namespace talvik {

CommandResult submit_launcher_command(const Config& config, Command command, Duration timeout,
                                      Duration retry_interval) try {
  if (config.security.api_token.empty()) read_or_create_local_token(get_local_token_path(config));
  command.user = "launcher";
  ControlClient client(config);
  client.set_retry_interval(retry_interval);
  return client.submit_command(std::move(command), timeout);
} catch (const std::exception& error) {
  return {CommandResult::kRefused, error.what()};
}

}  // namespace talvik
