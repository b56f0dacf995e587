#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "config/load.h"
#include "config/syntax/units.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

constexpr NodeId kFirstReadout{Role::kReadout, 0};
constexpr std::string_view kTwoHosts = R"(
[[host]]
address = "192.0.2.1"
nodes = ["trigger", "manager", "etcd", "storage:0"]
[[host]]
address = "192.0.2.2"
base_port = 5000
data_directory = "/data"
nodes = ["readout:0-7", "filter:all", "storage:1"]
)";

std::string get_error(std::string_view text, const std::vector<std::string>& overrides = {}) {
  try {
    parse_config(text, "a.toml", overrides);
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (; count > 0; --count) result += text;
  return result;
}

TEST(TomlDepth, reject_deep_keys_in_every_position) {
  const std::string key = repeat_text("a.", 100'000) + "a";
  const std::string inline_table = "{" + repeat_text("a.", 100) + "a = ";
  for (const std::string& text :
       {key + " = 1", "[" + key + "]", "[[" + key + "]]",
        repeat_text("\"#\" . ", 100'000) + "a = 1", "a = {b = '\\', " + key + " = 1}",
        R"(a = {b = """x"""", )" + key + " = 1}", "# it's\n" + key + " = 1",
        repeat_text("a.", 100) + "a = 1",
        "a = " + repeat_text(inline_table, 200) + "1" + repeat_text("}", 200)}) {
    EXPECT_THAT(get_error(text), HasSubstr("nested more than 64 levels")) << text.substr(0, 40);
  }
  EXPECT_THAT(get_error("", {key + "=1"}), HasSubstr("nested more than 64 levels"));
}

TEST(TomlDepth, ignore_dots_and_brackets_in_strings_comments_and_numbers) {
  const std::string dots = repeat_text(".[", 1000);
  EXPECT_EQ(
      get_error("[selection.parameters]\n#" + dots + "\na = \"\\\"" + dots + "\"\nb = '''\n'" +
                dots + "'''\nc = [" + repeat_text("[1.5, {x.y = 2.5}], ", 1000) + "]"),
      "no error");
}

TEST(Units, parse_each_kind) {
  EXPECT_EQ(parse_duration("1.5 ms"), 1500us);
  EXPECT_EQ(parse_duration("10h"), 10h);
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_size("128kB"), 128'000);
  EXPECT_EQ(parse_size("4MiB"), 4 << 20);
  EXPECT_EQ(parse_rate("8kHz"), 8000);
  EXPECT_EQ(parse_bit_rate("1Gbit"), 1e9);
  EXPECT_EQ(parse_bit_rate("125MB/s"), 1e9);
  EXPECT_EQ(parse_number("50%"), 0.5);
  EXPECT_EQ(parse_integer("18446744073709551615"), UINT64_MAX);
}

TEST(Units, reject_malformed_values) {
  for (const char* text : {"", "5", "s", "5kHz", "nans", "infs", "1e30s", "1,5s"}) {
    EXPECT_THROW(parse_duration(text), InputError) << text;
  }
  EXPECT_THROW(parse_size("-1B"), InputError);
  EXPECT_THROW(parse_size("1Mb"), InputError);
  EXPECT_THROW(parse_bit_rate("1000"), InputError);
}

TEST(NodeSelector, round_trip_and_reject) {
  for (const char* text : {"readout:0-2,7", "rack:1", "etcd:leader", "filter:any", "storage:all"}) {
    EXPECT_EQ(format_node_selector(parse_node_selector(text)), text);
  }
  for (const char* text : {"node:1", "readout:", "readout:3-1", "readout:1,", "readout:leader",
                           "readout:65536", "storage:busiest", "rack"}) {
    EXPECT_THROW(parse_node_selector(text), InputError) << text;
  }
}

TEST(Config, locate_errors_by_file_line_and_key) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[trigger]\n\nrat = 5", "a.toml:3: trigger.rat = 5: unknown key"},
      {"[triger]", "a.toml:1: triger: unknown key"},
      {"[trigger]\nrate = 5kHz", "a.toml:2:"},
      {"[trigger]\nrate = '-5kHz'", "a.toml:2: trigger.rate = -5kHz: must not be negative"},
      {"[trigger]\nduration = [1]", "a.toml:2: trigger.duration: expected a value"},
      {"cluster.storage_nodes = 1", "a.toml:1: cluster.storage_nodes = 1: must be at least 2"},
      {"cluster.readouts = 4097", "cluster.readouts = 4097: must be at most 4096"},
      {"cluster.filters = 1.5", "cluster.filters = 1.5: expected a non-negative"},
      {"\ncluster.base_port = 65530", "a.toml:2: cluster.base_port = 65530"},
      {"selection.accept_fraction = 1.5", "must be at most 1"},
      {"filter.memory = '10kB'", "filter.memory = 10kB: must be at least"},
      {"readout.buffer_size = '1kB'", "readout.buffer_size = 1kB: must be at least"},
      {"[[fragments.group]]\nsources = '0-8'", "a.toml:2: fragments.group.sources"},
      {"\n[[fault]]\naction = 'kill'", "a.toml:2: fault.target: this key is required"},
      {"[[fault]]\naction = 'kill'\ntarget = 'filter:2'", "a.toml:3: fault.target"},
      {"[[fault]]\naction = 'kill'\ntarget = 'filter:0'\ndisk = 'old'", "a.toml:4: fault.disk"},
      {"[[fault]]\naction = 'drop_fragments'\ntarget = 'filter:0'", "applies only to readout"},
      {"[[node]]\ntarget = 'readout:0'\nslots = 2", "applies only to filters"},
      {"selection = {slots = 2, worker_threads = 2}\n[[node]]\ntarget = 'filter:0'\nslots = 3",
       "a.toml:4: node.slots = 3: must be a multiple of selection.worker_threads = 2"},
      {"[[host]]\nnodes = 'trigger'", "no [[host]] lists readout:0"},
      {"[[host]]\nnodes = ['filter', 'filter:1']", "filter:1 already has a host"},
      {"[[host]]\nnodes = 'trigger'\n[[host]]\nnodes = 'etcd'", "listens on 127.0.0.1:21000"},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(get_error(text), HasSubstr(expected));
}

TEST(Config, apply_unquoted_overrides) {
  const Config config =
      parse_config("[[fault]]\naction = 'kill'\ntarget = 'filter:0'", "a.toml",
                   {"seed=7", "trigger.rate=8kHz", "filter.shaping=false", "fault.0.at=3s",
                    "selection.hang_events=[4,5]", "selection.parameters.label=a \"b\" #c"});
  for (const Config& parsed : {config, parse_config(config.text)}) {
    EXPECT_EQ(parsed.scenario.seed, 7);
    EXPECT_EQ(parsed.trigger.rate, 8000);
    EXPECT_FALSE(parsed.filter.shaping);
    EXPECT_EQ(parsed.scenario.faults.at(0).at, 3s);
    EXPECT_THAT(parsed.scenario.selection.hang_events, ElementsAre(4, 5));
    EXPECT_THAT(parsed.selection.parameters, HasSubstr(R"("a \"b\" #c")"));
  }
}

TEST(Config, reject_bad_overrides) {
  EXPECT_THAT(get_error("seed = 1", {"seed=-1"}), HasSubstr("a.toml (--set): seed = -1"));
  EXPECT_THAT(get_error("", {"trigger.rat=1"}), HasSubstr("(--set): trigger.rat = 1: unknown"));
  EXPECT_THAT(get_error("", {"seed"}), HasSubstr("expected TABLE.KEY=VALUE"));
  EXPECT_THAT(get_error("[[fault]]", {"fault.1.at=1s"}), HasSubstr("no table or index 1"));
}

TEST(Config, accept_byte_order_mark_and_crlf) {
  EXPECT_EQ(parse_config("\xEF\xBB\xBF# Comment\r\n\r\nseed = 9\r\n").scenario.seed, 9);
}

TEST(Config, derive_buffer_sizes) {
  const std::string text = R"(
    trigger.rate = "10kHz"
    fragments.mean_size = "2000B"
    fragments.group = [{sources = "1", mean_size = "1MB", distribution = "fixed"}]
    node = [{target = "readout:2", buffer_size = "1MB"}]
  )";
  const Config config = parse_config(text);
  EXPECT_NEAR(config.nodes.at(kFirstReadout).max_payload_size, 8000, 100);
  EXPECT_EQ(config.nodes.at(kFirstReadout).buffer_size, round_up(30'000 * 2032, 4096));
  EXPECT_EQ(config.nodes.at(kFirstReadout).reserve_size, 10'000 * 2032);
  EXPECT_EQ(config.nodes.at(kFirstReadout).max_held_events, 20'000);
  EXPECT_EQ(config.nodes.at({Role::kReadout, 2}).reserve_size, 0);
  EXPECT_EQ(config.nodes.at({Role::kReadout, 1}).max_payload_size, 1'000'000);
  EXPECT_EQ(config.nodes.at({Role::kReadout, 2}).buffer_size, 1'000'000);

  const Config limited = parse_config(text, "a.toml", {"readout.total_buffer_limit=1MB"});
  EXPECT_EQ(limited.nodes.at(kFirstReadout).buffer_size, 4 << 20);
  EXPECT_EQ(limited.nodes.at(kFirstReadout).reserve_size, 0);
  EXPECT_EQ(limited.nodes.at({Role::kReadout, 1}).buffer_size, round_up(64 * 1'000'032, 4096));
}

TEST(Config, set_slots_of_single_filters) {
  const std::string text = R"(
    cluster.filters = 3
    selection = {slots = 4, worker_threads = 4}
    node = [{target = "filter:1", slots = 12}]
  )";
  const Config config = parse_config(text);
  EXPECT_EQ(get_filter_selection(config, 0).slots, 4);
  EXPECT_EQ(get_filter_selection(config, 1).slots, 12);
  EXPECT_EQ(get_filter_selection(config, 1).worker_threads, 4);
  EXPECT_EQ(count_farm_slots(config), 20);
  const Config exclusive =
      parse_config(text, "a.toml", {"selection.exclusive=true", "selection.spare_workers=0"});
  EXPECT_EQ(get_filter_selection(exclusive, 1).worker_threads, 12);
}

TEST(Config, grow_default_filter_memory) {
  const Config config = parse_config("fragments.mean_size = '10MB'");
  EXPECT_GT(get_max_event_size(config), 256 << 20);
  EXPECT_GE(config.filter.memory, 2 * get_max_event_size(config));
}

TEST(Config, select_nodes_of_a_rack) {
  const Config config = parse_config("cluster = {readouts = 4, racks = 2}");
  std::vector<std::string> names;
  for (const NodeId node : select_nodes(config, parse_node_selector("rack:1"))) {
    names.push_back(format_node_id(node));
  }
  EXPECT_THAT(
      names, ElementsAre("readout:2", "readout:3", "manager:1", "filter:1", "storage:1", "etcd:1"));
}

TEST(Config, expand_faults_from_the_seed) {
  const Config config = parse_config(R"(fault = [
    {action = "pause", target = "readout:any", at = "1s", every = "10ms", random = true},
    {action = "kill", target = "filter:0", at = "1s", every = "2s", count = 3, run = 2}])");
  const auto get_times = [&](RunNumber run, FaultAction action) {
    std::vector<Duration> times;
    for (const FaultConfig& fault : expand_faults(config, run)) {
      EXPECT_EQ(select_nodes(config, fault.target).size(), 1);
      if (fault.action == action) times.push_back(fault.at);
    }
    return times;
  };
  EXPECT_THAT(get_times(1, FaultAction::kKill), ElementsAre());
  EXPECT_THAT(get_times(2, FaultAction::kKill), ElementsAre(1s, 3s, 5s));
  EXPECT_NEAR(get_times(1, FaultAction::kPause).size(), 900, 150);
  EXPECT_EQ(get_times(1, FaultAction::kPause), get_times(1, FaultAction::kPause));
  EXPECT_NE(get_times(1, FaultAction::kPause), get_times(2, FaultAction::kPause));
}

TEST(ClusterFile, require_all_credentials_off_loopback) {
  const std::vector<std::string> keys = {"security.secret_file=/a", "security.api_token_file=/b",
                                         "security.tls_directory=/c"};
  for (const std::string& omitted : keys) {
    std::vector<std::string> overrides = keys;
    std::erase(overrides, omitted);
    EXPECT_THAT(get_error(kTwoHosts, overrides), HasSubstr("a.toml:3: host.address = 192.0.2.1"));
  }
  const NodeConfig readout = parse_config(kTwoHosts, "a.toml", keys).nodes.at({Role::kReadout, 3});
  EXPECT_EQ(readout.endpoint.host, "192.0.2.2");
  EXPECT_EQ(readout.endpoint.port, 5003);
  EXPECT_EQ(readout.data_directory, "/data/readout-3");
}

TEST(ClusterFile, read_secret_beside_the_file) {
  const auto directory =
      std::filesystem::temp_directory_path() / ("talvik-config-" + std::to_string(getpid()));
  std::filesystem::create_directory(directory);
  std::ofstream(directory / "a.toml") << "security.secret_file = 'secret'";
  EXPECT_THAT([&] { check_secret(load_config(directory / "a.toml")); },
              ThrowsMessage<InputError>(HasSubstr("/secret does not exist")));
  std::ofstream(directory / "secret") << "0123456789abcdef\r\n";
  const Config config = load_config(directory / "a.toml");
  std::filesystem::remove_all(directory);
  EXPECT_EQ(config.cluster.secret, "0123456789abcdef");
  EXPECT_THAT(config.text, Not(HasSubstr("0123456789abcdef")));
  EXPECT_EQ(parse_config(config.text).security.secret_file, config.security.secret_file);
}

TEST(LocalCluster, assign_distinct_ports_and_directories) {
  const Config scenario = parse_config(
      kTwoHosts, "a.toml",
      {"security.secret_file=/s", "security.api_token_file=/t", "security.tls_directory=/c"});
  const Config config = parse_config(
      resolve_local_cluster(scenario, {.data_directory = "/a 'b' \"é\\", .base_port = 9000}).text);
  std::set<uint16_t> ports;
  for (const auto& [node, settings] : config.nodes) {
    EXPECT_EQ(settings.endpoint.host, "127.0.0.1");
    EXPECT_EQ(settings.data_directory.parent_path(), "/a 'b' \"é\\");
    ports.insert(
        {settings.endpoint.port, settings.http_port, settings.peer_port, settings.supervisor_port});
  }
  ports.erase(0);
  EXPECT_EQ(ports.size(), count_ports(config));
  EXPECT_EQ(*ports.rbegin(), 9000 + count_ports(config) - 1);
}

TEST(LocalCluster, keep_text_small_with_an_address_per_node) {
  const auto get_address = [](NodeId node) {
    return "127." + std::to_string(static_cast<int>(node.role) + 1) + "." +
           std::to_string(node.index / 256) + "." + std::to_string(node.index % 256);
  };
  const Config config =
      resolve_local_cluster(parse_config("cluster = {readouts = 400, filters = 1500}"),
                            {.data_directory = "/data", .get_address = get_address});
  for (const auto& [node, settings] : config.nodes) {
    ASSERT_EQ(settings.endpoint.host, get_address(node));
  }
  EXPECT_LT(config.text.size(), 1000);
}

}  // namespace
}  // namespace talvik
