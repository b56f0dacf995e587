#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "http/access_policy.h"
#include "http/local_token.h"
#include "http/server.h"
#include "unit/control/fake_cluster.h"

namespace talvik {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kStopCommand = R"({"command": "stop"})";

class ControlServerTest : public FakeCluster {
 protected:
  httplib::Response get(const std::string& path, const httplib::Headers& headers = {}) {
    return require_response(connect_to_manager(1).Get(path, headers));
  }

  httplib::Response post(const std::string& body, const httplib::Headers& headers = {},
                         const std::string& content_type = "application/json") {
    return require_response(connect_with_token().Post("/v1/commands", headers, body, content_type));
  }

  httplib::Client connect_with_token() const {
    httplib::Client client = connect_to_manager(1);
    if (config_.security.api_token.empty()) {
      client.set_bearer_token_auth(read_local_token(get_local_token_path(config_)));
    }
    return client;
  }

  static httplib::Response require_response(const httplib::Result& result) {
    if (!result) throw std::runtime_error(httplib::to_string(result.error()));
    return *result;
  }

  /// Storage node 0 is behind the manager; node 1 has an outcome for event 1500 of run 3 only.
  void start_archives() {
    for (uint16_t index = 0; index < 2; ++index) {
      auto& server = archives_.emplace_back(
          std::make_unique<HttpServer>(config_, NodeId{Role::kStorage, index}, 2));
      server->Get(".*", [index](const httplib::Request& request, httplib::Response& response) {
        if (index == 0 || request.get_param_value("min_sequence") != "50") {
          throw HttpError(503, "behind");
        }
        if (request.path != "/v1/runs/3/events/1500") throw HttpError(404, "no outcome");
        set_json_body(response, {{"outcome", "accepted"}});
      });
      server->start();
    }
  }

  std::string get_outcome(const std::string& path) {
    return json::parse(get(path).body).value("outcome", "error");
  }

  std::vector<std::unique_ptr<HttpServer>> archives_;
};

TEST_F(ControlServerTest, retry_a_lagging_archive_after_a_partial_list_of_runs) {
  for (uint16_t index = 0; index < 2; ++index) {
    auto& server = archives_.emplace_back(
        std::make_unique<HttpServer>(config_, NodeId{Role::kStorage, index}, 2));
    server->Get("/v1/runs", [index, request_count = std::make_shared<std::atomic<int>>(0)](
                                const httplib::Request& /*request*/, httplib::Response& response) {
      if (index == 1 && ++*request_count < 3) throw HttpError(503, "behind");
      json page = {{"runs", json::array()}};
      if (index == 0) page["errors"].push_back("run=1 is omitted");
      set_json_body(response, page);
    });
    server->start();
  }
  start_managers();
  EXPECT_EQ(json::parse(get("/v1/runs").body), json::parse(R"({"runs": []})"));
}

TEST_F(ControlServerTest, redirect_from_standby) {
  start_managers();
  const httplib::Result result = connect_to_manager(0).Get("/v1/status?nodes=all");
  EXPECT_EQ(result->status, 307);
  EXPECT_EQ(result->get_header_value("Location"),
            get_http_origin(config_, {Role::kManager, 1}) + "/v1/status?nodes=all");
  EXPECT_EQ(json::parse(connect_to_manager(0).Get("/v1/status?local=true")->body)["active"], false);
}

TEST_F(ControlServerTest, serve_commands_while_node_details_are_not_read) {
  config_.cluster.filters = 8000;  // The document exceeds the buffers of a socket.
  start_managers();
  const std::string request = "GET /v1/status?nodes=all HTTP/1.1\r\nHost: localhost\r\n\r\n";
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(config_.nodes.at({Role::kManager, 1}).http_port),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::vector<FileDescriptor> sockets;
  for (int index = 0; index < 100; ++index) {
    const int client = sockets.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    const int segment_size = 1400;
    setsockopt(client, IPPROTO_TCP, TCP_MAXSEG, &segment_size, sizeof segment_size);
    ASSERT_EQ(connect(client, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    ASSERT_EQ(send(client, request.data(), request.size(), 0), std::ssize(request));
  }
  ASSERT_EQ(post(kStopCommand).status, 200);
  EXPECT_EQ(get("/v1/status").status, 200);
  EXPECT_EQ(get("/v1/status?nodes=map").status, 200);
  std::set<std::string> status_lines;
  for (const FileDescriptor& client : sockets) {
    std::string line(12, ' ');
    recv(client.get(), line.data(), line.size(), MSG_WAITALL);
    status_lines.insert(line);
  }
  EXPECT_THAT(status_lines, testing::ElementsAre("HTTP/1.1 200", "HTTP/1.1 429"));
}

TEST_F(ControlServerTest, balance_counts_before_trigger_reports) {
  start_managers();
  EXPECT_EQ(json::parse(get("/v1/status").body)["in_flight"], 10);
  managers_[1]->run_on_loop([&] { managers_[1]->status.triggered = 0; });
  const json status = json::parse(get("/v1/status").body);
  EXPECT_EQ(status["triggered"], 990);
  EXPECT_EQ(status["in_flight"], 0);
}

TEST_F(ControlServerTest, reject_malformed_commands) {
  start_managers();
  const std::map<std::string, std::string> errors = {
      {"[", "not a JSON object"},
      {R"({"command": "prune", "run": 1, "receipt": {"destinations": )" +
           std::string(400'000, '[') + std::string(400'000, ']') + "}}",
       "nested more than 16 levels"},
      {R"({"command": "halt"})", "not one of start, pause"},
      {R"({"command": "stop", "coment": ""})", "no member \"coment\""},
      {R"({"command": "stop", "user": 5})", "user must be a string"},
      {R"({"command": "stop", "request_id": -1})", "request_id must be an integer"},
      {R"({"command": "start", "duration_s": 1e300})", "duration_s must be a number"},
      {R"({"command": "mask", "target": "readout:8"})", "readout:0 to readout:7"},
      {R"({"command": "mask", "target": "readout:65536"})", "not a node name"},
      {R"({"command": "drain", "target": "readout:0"})", "filter:0 to filter:1"},
      {R"({"command": "prune", "run": 4294967297})", "run must be an integer"},
      {json{{"command", "stop"}, {"comment", std::string(1025, 'x')}}.dump(), "limit is 1024"}};
  for (const auto& [body, error] : errors) {
    const httplib::Response response = post(body);
    EXPECT_EQ(response.status, 400) << body;
    EXPECT_THAT(get_error_message(response.status, response.body), HasSubstr(error));
  }
  EXPECT_TRUE(managers_[1]->get_commands().empty());
}

TEST_F(ControlServerTest, reject_other_origins_and_hosts) {
  start_managers();
  EXPECT_EQ(post(kStopCommand, {{"Origin", "http://other.example"}}).status, 403);
  EXPECT_EQ(post(kStopCommand, {{"Origin", "http://127.0.0.1:1"}}).status, 403);
  EXPECT_EQ(post(kStopCommand, {{"Origin", "null"}}).status, 403);
  EXPECT_EQ(post(kStopCommand, {}, "text/plain").status, 415);
  for (const std::string host : {"other.example:80", "127.0.0.1.other.example", ""}) {
    EXPECT_EQ(post(kStopCommand, {{"Host", host}, {"Origin", "http://" + host}}).status, 403);
    EXPECT_EQ(get("/v1/status", {{"Host", host}}).status, 403);
  }
  EXPECT_TRUE(managers_[1]->get_commands().empty());

  const std::string peer_origin = get_http_origin(config_, {Role::kManager, 0});
  const httplib::Response response = post(kStopCommand, {{"Origin", peer_origin}});
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(response.get_header_value("Access-Control-Allow-Origin"), peer_origin);
  EXPECT_EQ(get("/v1/status", {{"Host", "localhost:9000"}}).status, 200);
}

TEST(ConsoleOriginTest, allow_managers_with_capitals_and_underscores) {
  const ReservedPort port;
  Config config;
  config.security.api_token = "0123456789abcdef";
  config.nodes[{Role::kManager, 0}].http_port = port.get_port();
  config.nodes[{Role::kManager, 1}].endpoint.host = "Ctrl-1";
  config.nodes[{Role::kManager, 2}].endpoint.host = "ctrl_2.example";
  HttpServer server(config, {Role::kManager, 0}, 1);
  server.add_public_file("/", "console", "text/plain");
  server.start();
  const httplib::Result result =
      httplib::Client("127.0.0.1", port.get_port()).Get("/", {{"Origin", "http://ctrl-1:0"}});
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 200);
  EXPECT_THAT(result->get_header_value("Content-Security-Policy"),
              testing::EndsWith(" http://Ctrl-1:0 http://*.example:0"));
}

TEST_F(ControlServerTest, require_token_except_for_console_files) {
  config_.security.api_token = "0123456789abcdef";
  start_managers();
  for (const char* path : {"/v1/status", "/v1/history", "/metrics", "/v1/runs/1/summary"}) {
    EXPECT_EQ(get(path).status, 401) << path;
  }
  EXPECT_EQ(post(kStopCommand, {{"Authorization", "Bearer 0123456789abcde"}}).status, 401);
  EXPECT_TRUE(managers_[1]->get_commands().empty());
  EXPECT_EQ(post(kStopCommand, {{"Authorization", "Bearer 0123456789abcdef"}}).status, 200);
  EXPECT_THAT(get("/").body, HasSubstr("<title>Talvik"));
}

TEST_F(ControlServerTest, limit_request_size) {
  start_managers();
  const std::string padding(HttpConnection::kMaxBodySize, ' ');
  EXPECT_EQ(post(kStopCommand + padding).status, 413);
  EXPECT_EQ(post(kStopCommand, {{"Content-Encoding", "gzip"}}).status, 415);
  httplib::Headers headers;
  for (int index = 0; index < 10; ++index) headers.emplace("Padding", std::string(4000, 'x'));
  EXPECT_EQ(post(kStopCommand, headers).status, 400);
  const httplib::Result chunked = connect_with_token().Post(
      "/v1/commands",
      [&](size_t, httplib::DataSink& sink) {
        sink.os << kStopCommand + padding;
        sink.done();
        return true;
      },
      "application/json");
  EXPECT_EQ(require_response(chunked).status, 400);
  EXPECT_TRUE(managers_[1]->get_commands().empty());
}

TEST_F(ControlServerTest, refuse_port_in_use) {
  start_managers();
  EXPECT_THROW(FakeManager(config_, 1), InputError);
}

TEST_F(ControlServerTest, classify_events) {
  start_managers();
  start_archives();
  EXPECT_EQ(get_outcome("/v1/runs/3/events/1500"), "accepted");
  EXPECT_EQ(get_outcome("/v1/runs/3/events/1999"), "in_flight");
  EXPECT_EQ(get_outcome("/v1/runs/3/events/2000"), "not_triggered");
  EXPECT_EQ(get_outcome("/v1/runs/3/events/999"), "not_triggered");
  EXPECT_EQ(get_outcome("/v1/runs/2/events/1999"), "not_triggered");
  EXPECT_EQ(get("/v1/runs/4/events/1500").status, 404);
  EXPECT_EQ(get("/v1/runs/4294967299/events/1500").status, 400);
}

TEST_F(ControlServerTest, never_guess_state_of_event) {
  start_managers();
  start_archives();
  EXPECT_EQ(get("/v1/runs/3/events/1501").status, 502);
  ClusterStatus& status = managers_[1]->status;
  managers_[1]->run_on_loop([&] { status.trigger.connected = false; });
  EXPECT_EQ(get("/v1/runs/3/events/2000").status, 502);
  managers_[1]->run_on_loop([&] { status.commit_age = 10s; });
  EXPECT_EQ(get("/v1/runs/3/events/1999").status, 503);
  managers_[1]->run_on_loop([&] { status.storage_nodes = {{}, {}}; });
  EXPECT_EQ(get("/v1/runs/3/events/1500").status, 502);
}

TEST_F(ControlServerTest, deny_nothing_without_write_after_request) {
  start_managers();
  start_archives();
  managers_[1]->run_on_loop([&] {
    managers_[1]->status.confirmation_time = get_monotonic_time();
    managers_[1]->result = {CommandResult::kRefused, "run 3 is stopped"};
  });
  for (const char* path : {"/v1/runs/4/events/0", "/v1/runs/4/summary", "/v1/runs/4/latency",
                           "/v1/runs/3/events/2000"}) {
    EXPECT_EQ(get(path).status, 503) << path;
  }
  EXPECT_EQ(post(kStopCommand).status, 503);
  EXPECT_EQ(get_outcome("/v1/runs/3/events/1500"), "accepted");
}

TEST_F(ControlServerTest, deny_no_run_in_a_list_without_write_after_request) {
  start_managers();
  start_archives();
  managers_[1]->run_on_loop([&] { managers_[1]->status.confirmation_time = get_monotonic_time(); });
  EXPECT_EQ(get("/v1/runs?first_run=4&last_run=4").status, 503);
}

TEST_F(ControlServerTest, deny_event_although_the_first_archive_hangs) {
  start_managers();
  start_archives();
  archives_[0].reset();
  listen_silently({Role::kStorage, 0});
  managers_[1]->run_on_loop([&] { managers_[1]->status.confirmation_time = get_monotonic_time(); });
  auto outcome = std::async([&] { return get_outcome("/v1/runs/3/events/2000"); });
  // The next write follows the request's first status, as in a cluster.
  while (outcome.wait_for(300ms) == std::future_status::timeout) {
    managers_[1]->run_on_loop(
        [&] { managers_[1]->status.confirmation_time = get_monotonic_time(); });
  }
  EXPECT_EQ(outcome.get(), "not_triggered");
}

TEST_F(ControlServerTest, refuse_unknown_target_only_as_the_manager_of_its_epoch) {
  start_managers();
  const auto post_drain = [&](uint16_t manager, uint64_t epoch) {
    httplib::Client client = connect_to_manager(manager);
    client.set_bearer_token_auth(read_local_token(get_local_token_path(config_)));
    return require_response(client.Post("/v1/commands?epoch=" + std::to_string(epoch),
                                        R"({"command": "drain", "target": "filter:2"})",
                                        "application/json"))
        .status;
  };
  const uint64_t epoch = json::parse(get("/v1/status").body)["epoch"];
  EXPECT_EQ(post_drain(0, epoch), 307);
  EXPECT_EQ(post_drain(1, epoch + 1), 412);
  EXPECT_EQ(post_drain(1, epoch), 400);
}

TEST_F(ControlServerTest, deny_no_event_without_trigger_reading_after_request) {
  start_managers();
  start_archives();
  managers_[1]->run_on_loop(
      [&] { managers_[1]->status.trigger_reading_time = get_monotonic_time(); });
  EXPECT_EQ(get("/v1/runs/3/events/2000").status, 502);
  EXPECT_EQ(get_outcome("/v1/runs/3/events/1999"), "in_flight");
}

TEST_F(ControlServerTest, deny_no_event_that_the_trigger_reading_counts) {
  start_managers();
  start_archives();
  managers_[1]->run_on_loop([&] { managers_[1]->status.trigger.status.totals.end_event = 2001; });
  EXPECT_EQ(get("/v1/runs/3/events/2000").status, 502);
  EXPECT_EQ(get_outcome("/v1/runs/3/events/2001"), "not_triggered");
}

TEST_F(ControlServerTest, deny_no_event_by_the_trigger_reading_of_an_earlier_run) {
  start_managers();
  start_archives();
  managers_[1]->run_on_loop([&] { managers_[1]->status.trigger.status.run = 2; });
  EXPECT_EQ(get("/v1/runs/3/events/2000").status, 502);
}

TEST_F(ControlServerTest, query_no_empty_retired_node) {
  start_managers();
  start_archives();
  for (const uint64_t stored_bytes : {1, 0}) {
    managers_[1]->run_on_loop([&] {
      for (StorageReport& node : managers_[1]->status.storage_nodes) {
        node.retired = true;
        node.status.stored_bytes = stored_bytes;
      }
    });
    EXPECT_EQ(get("/v1/runs/3/events/1999").status, stored_bytes > 0 ? 200 : 502);
  }
}

TEST_F(ControlServerTest, export_no_cluster_metrics_without_log_and_nodes) {
  start_managers();
  managers_[1]->run_on_loop([&] { managers_[1]->status.is_unconfirmed = true; });
  EXPECT_THAT(get("/metrics").body, HasSubstr("talvik_commit_age_seconds"));
  managers_[1]->run_on_loop([&] { managers_[1]->status.listening_time = 0ns; });
  const std::string metrics = get("/metrics").body;
  EXPECT_THAT(metrics, HasSubstr("talvik_manager_active 0\n"));
  EXPECT_THAT(metrics, Not(HasSubstr("talvik_outcomes_total")));
  // No standby can have replaced the only manager.
  managers_[1]->run_on_loop([&] { managers_[1]->status.manager_count = 1; });
  EXPECT_THAT(get("/metrics").body, HasSubstr("talvik_manager_active 1\n"));
}

TEST_F(ControlServerTest, export_cluster_metrics_from_active_manager_only) {
  start_managers();
  managers_[1]->run_on_loop([&] { managers_[1]->status.readouts[3].connected = false; });
  const std::string metrics = get("/metrics").body;
  EXPECT_THAT(metrics, HasSubstr("talvik_outcomes_total{outcome=\"rejected\"} 978\n"));
  EXPECT_THAT(metrics, HasSubstr("talvik_readout_lag_seconds{node=\"readout:2\"}"));
  EXPECT_THAT(metrics, Not(HasSubstr("readout:3")));
  const std::string standby_metrics = connect_to_manager(0).Get("/metrics")->body;
  EXPECT_THAT(standby_metrics, HasSubstr("talvik_manager_active 0\n"));
  EXPECT_THAT(standby_metrics, Not(HasSubstr("talvik_outcomes_total")));
}

}  // namespace
}  // namespace talvik
