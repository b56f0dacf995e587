// The framing of append-only files (trigger record, ledger archive): a sequence of
//   u32 CRC32C of everything after it in the record, u32 magic, u16 version, u32 size, body.
#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

struct RecordFormat {
  uint32_t magic;
  uint16_t version;
};

inline constexpr size_t kRecordHeaderSize = 14;

/// Returns the size that the record at the start of `input` claims, with its header.
uint64_t get_record_size(ByteView input);

void append_record(Bytes& output, RecordFormat format, ByteView body);

/// Returns the body of the record at the start of `input` and advances `input` past it. Returns
/// `std::nullopt`, with `input` unchanged, if the record is truncated, damaged or of another
/// format.
[[nodiscard]] std::optional<ByteView> read_record(ByteView& input, RecordFormat format);

}  // namespace talvik
