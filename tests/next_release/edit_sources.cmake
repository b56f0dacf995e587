# Writes the sources of the next release, which follow docs/internals/changing-formats.md, to the working
# directory.

# In `text`, replaces the first `original` after the first `anchor`.
function(replace_text anchor original replacement)
  string(FIND "${text}" "${anchor}" start)
  if(NOT start EQUAL -1)
    string(SUBSTRING "${text}" ${start} -1 rest)
    string(FIND "${rest}" "${original}" offset)
  endif()
  if(start EQUAL -1 OR offset EQUAL -1)
    message(FATAL_ERROR "no '${original}' follows '${anchor}': update ${CMAKE_CURRENT_LIST_FILE}")
  endif()
  string(LENGTH "${original}" length)
  math(EXPR start "${start} + ${offset}")
  math(EXPR end "${start} + ${length}")
  string(SUBSTRING "${text}" 0 ${start} prefix)
  string(SUBSTRING "${text}" ${end} -1 suffix)
  set(text "${prefix}${replacement}${suffix}" PARENT_SCOPE)
endfunction()

file(READ ${SOURCE_DIRECTORY}/base/cluster_version.cpp text)
replace_text("kNewestClusterVersion" " = 7" " = 8")
file(WRITE base/cluster_version.cpp "${text}")

# Each report of a filter gains a field, which precedes the others in the encoding.
file(READ ${SOURCE_DIRECTORY}/wire/filter_messages.h text)
replace_text("struct ReportEnd" "TALVIK_FIELDS(" "Since<8, uint32_t> added{1}; TALVIK_FIELDS(added, ")
file(WRITE wire/filter_messages.h "${text}")

# The pull messages are unchanged. They take datagrams and payloads through the conversion.
file(READ ${SOURCE_DIRECTORY}/wire/previous_version.cpp text)
replace_text("" "#include" "#include <wire/filter_messages.h>\n#include <wire/pull_messages.h>\n#include")
replace_text("> kConversions" "{" "{convert_fields<ReportEnd>(), convert_fields<FragmentRequest>(),
  convert_fields<FragmentResponse>(), ")
file(WRITE wire/previous_version.cpp "${text}")

# The checkpoint, which is in the outcome log and in the first entry of each run, gains a field.
file(READ ${SOURCE_DIRECTORY}/ledger/ledger_state.cpp text)
replace_text("" "Bytes encode_checkpoint" [[
struct Checkpoint {
  LedgerState state;
  Since<8, std::string> added{"a field of the next release"};
  TALVIK_FIELDS(state, added)
};
Bytes encode_checkpoint]])
replace_text("Bytes encode_checkpoint" "encode(state)" "encode(Checkpoint{state}, state.version)")
replace_text("Bytes encode_checkpoint" "decode<LedgerState>(checkpoint)" [[std::nullopt;
if (const auto decoded = decode<Checkpoint>(checkpoint, version)) state = decoded->state]])
file(WRITE ledger/ledger_state.cpp "${text}")
