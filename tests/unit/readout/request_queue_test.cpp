#include "roles/readout/request_queue.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr NodeId kFilter0{Role::kFilter, 0};
constexpr NodeId kFilter1{Role::kFilter, 1};

std::vector<EventNumber> answer_below(RequestQueue& queue, EventNumber end_event) {
  std::vector<EventNumber> events;
  queue.answer_entries([&](const RequestQueue::Entry& entry) {
    if (entry.request.events.first >= end_event) return false;
    events.push_back(entry.request.events.first);
    return true;
  });
  return events;
}

TEST(RequestQueueTest, keep_order_of_each_filter) {
  RequestQueue queue;
  queue.add_entry({kFilter0, {1, {30, 1}}, Time{1s}});
  queue.add_entry({kFilter0, {1, {10, 1}}, Time{2s}});
  queue.add_entry({kFilter1, {1, {20, 1}}, Time{3s}});
  EXPECT_EQ(answer_below(queue, 25), std::vector<EventNumber>({20}));
  EXPECT_EQ(queue.get_deadline(), Time{1s});
  EXPECT_EQ(answer_below(queue, 35), std::vector<EventNumber>({30, 10}));
  EXPECT_EQ(queue.get_deadline(), kNever);
}

TEST(RequestQueueTest, drop_requests_of_closed_connection) {
  RequestQueue queue;
  queue.add_entry({kFilter0, {1, {10, 1}}, Time{1s}});
  queue.add_entry({kFilter1, {1, {20, 1}}, Time{2s}});
  queue.remove_filter(kFilter0);
  EXPECT_EQ(answer_below(queue, 25), std::vector<EventNumber>({20}));
}

}  // namespace
}  // namespace talvik
