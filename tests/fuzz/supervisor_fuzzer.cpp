// The statuses that etcd supervisors exchange, and each member's decision on them.
#include "etcd/supervisor/recovery_policy.h"
#include "fuzz/fuzz_input.h"

namespace talvik::fuzz {
namespace {

void check_decision(const ClusterView& view, size_t member) {
  if (view[member]->plan) return static_cast<void>(find_stop_reason(view, member));
  const StartDecision decision = decide_start(view, member, 1);
  if (const auto* rejoin = std::get_if<Rejoin>(&decision)) {
    check_invariant(view.at(rejoin->contact)->has_quorum);
  } else if (const auto* form = std::get_if<Form>(&decision)) {
    check_invariant(form->plan.nonces.size() == view.size() &&
                    form->plan.nonces[member] == view[member]->nonce);
  }
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto view = talvik::decode<talvik::ClusterView>({data, size});
  for (size_t member = 0; view && member < view->size(); ++member) {
    if ((*view)[member]) talvik::fuzz::check_decision(*view, member);
  }
  return 0;
}
