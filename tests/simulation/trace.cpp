#include "simulation/trace.h"

#include <cxxabi.h>

#include "roles/storage/peer_messages.h"
#include "wire/contact_messages.h"
#include "wire/evidence_messages.h"
#include "wire/filter_messages.h"
#include "wire/histogram_messages.h"
#include "wire/manager_messages.h"
#include "wire/menu_messages.h"
#include "wire/pool_messages.h"
#include "wire/pull_messages.h"
#include "wire/raw_messages.h"
#include "wire/restart_messages.h"
#include "wire/storage_messages.h"
#include "wire/trigger_messages.h"

namespace talvik::simulation {
namespace {

constexpr size_t kMaxElementCount = 12;

template <class T>
std::string get_type_name() {
  const std::unique_ptr<char, void (*)(void*)> name(
      abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), std::free);
  return std::strrchr(name.get(), ':') + 1;
}

template <class T>
std::string describe_value(const T& value) {
  std::string text;
  if constexpr (std::is_same_v<T, NodeId>) {
    return format_node_id(value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{:.4f}s", to_seconds(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    return value.size() < 32 ? value : "...";
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return fmt::format("{}B", value.size());
  } else if constexpr (Scalar<T>) {
    return std::to_string(static_cast<uint64_t>(value));
  } else if constexpr (Structure<T>) {
    value.visit_fields(
        [&](const auto&... fields) { ((text += " " + describe_value(fields)), ...); });
    return "{" + text.erase(0, 1) + "}";
  } else if constexpr (std::ranges::range<T>) {
    for (size_t index = 0; index < std::min(value.size(), kMaxElementCount); ++index) {
      text += (index == 0 ? "" : " ") + describe_value(value[index]);
    }
    return "[" + text + (value.size() > kMaxElementCount ? " ...]" : "]");
  } else if constexpr (std::is_same_v<T, LedgerRecord>) {
    return std::visit(
        []<class Record>(const Record& record) {
          return get_type_name<Record>() + describe_value(record);
        },
        value);
  } else {
    return value ? describe_value(*value) : "-";
  }
}

template <class... Body>
std::string describe_body(const Message& message) {
  std::string text = fmt::format("type={}", static_cast<int>(message.type));
  const auto describe = [&]<class T>(const std::optional<T>& body) {
    if (body) text = get_type_name<T>() + describe_value(*body);
  };
  (describe(message.decode_as<Body>()), ...);
  return text;
}

}  // namespace

std::string describe_message(const Message& message) {
  return fmt::format(
      "{} > {} {}", format_node_id(message.sender), format_node_id(message.receiver),
      describe_body<
          ManagerStatus, Witness, TriggerBatch, TriggerCredit, TriggerStatus, TriggerRecords,
          AnnouncementRequest, EvidenceRequest, FragmentEvidence, HoldConfirmation,
          RunSummaryRequest, RunSummaryResponse, ReadoutStatus, FragmentRequest, FragmentResponse,
          PullProbe, PullEcho, FilterStatus, Assignment, Cancellation, OutcomeReport,
          ProgressReport, ReportEnd, CensusRequest, WitnessRequest, StartWitness, ManagerWait,
          CensusResult, Succession, ReadoutContacts, StandbyConnections, TakeoverDeferral,
          HeldBlock, SelectionRequest, SelectionStatus, DescriptionRequest, DescriptionResponse,
          MenuAnnouncement, BlockReturn, BatchWrite, WriteCreditRequest, WriteCredit,
          WriteCreditReturn, CreditPoll, CreditPollResult, WriteQueueHeartbeat, BatchWriteResult,
          StorageStatus, LedgerEntries, RelocationRequest, LedgerFileRequest, LedgerFileResponse,
          RawWrite, RawReport, RawCommit, FetchRequest, FetchResponse, CopyRequest, CopyResponse,
          FilterExclusion, PoolLayout, SlotOffer, PoolProbe, SlotDemand, SlotGrant, SelectionTask,
          SelectionResult, WinningEvents, HistogramReport, HistogramTotals, RestartRequest,
          RestartReport>(message));
}

std::string describe_entry(const LedgerEntry& entry) {
  return fmt::format("sequence={} epoch={} manager={} {}", entry.previous.sequence + 1, entry.epoch,
                     entry.manager, describe_value(entry.records));
}

}  // namespace talvik::simulation
