#pragma once

#include <map>
#include <string>

#include "common/types.h"

namespace talvik::fuzz {

/// Returns valid inputs by the name of their target: the messages and files of a simulated run.
std::multimap<std::string, Bytes> create_corpus();

}  // namespace talvik::fuzz
