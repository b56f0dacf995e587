#pragma once

#include "offline/audit/transfer_audit.h"
#include "offline/transfer/transfer.h"

namespace talvik {

/// Returns `reason`, and how to continue without the answer of storage node `node`.
std::string describe_silent_node(uint16_t node, std::string_view reason);

/// Returns the storage nodes of `source`, and those of the ledger that its cluster file lacks.
std::set<uint16_t> list_storage_nodes(const Dataset& source, const TransferOptions& options);

/// The error of each storage node that failed an earlier search, and so counts as silent.
using SearchFailures = std::map<uint16_t, std::string>;

/// Throws std::runtime_error unless each storage node answers now that it has no intact batch with
/// any of `events`, which are sorted kept events of `expected`. A node need not answer if it is
/// given up, or is retired and holds none of them according to the ledger.
void confirm_loss(const Dataset& source, const ExpectedLuminosityBlock& expected,
                  const std::vector<EventNumber>& events, const TransferOptions& options,
                  const SearchFailures& failures = {});

}  // namespace talvik
