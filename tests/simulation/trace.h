// Text for --trace: the fields of a message or ledger entry, in declaration order.
#pragma once

#include "ledger/records.h"
#include "simulation/network.h"

namespace talvik::simulation {

std::string describe_message(const Message& message);
std::string describe_entry(const LedgerEntry& entry);

}  // namespace talvik::simulation
