#include "format/busy_cause.h"

namespace talvik {
namespace {

struct ReasonSpec {
  std::string_view name;
  std::optional<Role> role;
};

// Indexed by BusyCause::Reason.
constexpr auto kReasonSpecs = std::to_array<ReasonSpec>({
    {"trigger", Role::kTrigger},
    {"readout", Role::kReadout},
    {"manager", Role::kManager},
    {"filter", Role::kFilter},
    {"storage", Role::kStorage},
    {"etcd", Role::kEtcd},
    {"unknown"},
    {"hardware"},
    {"resync"},
    {"trigger_disk", Role::kTrigger},
    {"trigger_cpu", Role::kTrigger},
    {"trigger_link", Role::kTrigger},
    {"manager_cpu", Role::kManager},
    {"manager_link", Role::kManager},
    {"readout_cpu", Role::kReadout},
    {"readout_link", Role::kReadout},
    {"readout_lag", Role::kReadout},
    {"readout_buffer", Role::kReadout},
    {"missing_fragments", Role::kReadout},
    {"build"},
    {"filter_cpu"},
    {"filter_link"},
    {"filter_memory"},
    {"slots"},
    {"selection", Role::kFilter},
    {"unmeasured"},
});
static_assert(kReasonSpecs.size() == BusyCause::kUnmeasured + 1);

const ReasonSpec& get_spec(BusyCause::Reason reason) {
  return kReasonSpecs[reason < kReasonSpecs.size() ? reason : BusyCause::kUnknown];
}

}  // namespace

std::optional<NodeId> BusyCause::get_node() const {
  const std::optional<Role> role = get_spec(reason).role;
  return role && index != kNoIndex ? std::optional(NodeId{*role, index}) : std::nullopt;
}

std::string_view BusyCause::get_reason_name() const { return get_spec(reason).name; }

std::string format_busy_cause(BusyCause cause) {
  const std::optional<NodeId> node = cause.get_node();
  return node ? format_node_id(*node) : std::string(cause.get_reason_name());
}

BusyCause::Reason parse_busy_reason(std::string_view name) {
  const auto* spec = std::ranges::find(kReasonSpecs, name, &ReasonSpec::name);
  return spec == kReasonSpecs.end() ? BusyCause::kUnknown
                                    : static_cast<BusyCause::Reason>(spec - kReasonSpecs.begin());
}

}  // namespace talvik
