#pragma once

#include "base/codec.h"
#include "format/record_file.h"

namespace talvik {

/// Decodes the record at the start of `input`, and advances `input` past it. It may also have the
/// version before `format`, which lacks the last field of T. That field then gets `default_field`.
template <class T>
[[nodiscard]] std::optional<T> decode_extended_record(ByteView& input, RecordFormat format,
                                                      const auto& default_field) {
  if (const std::optional<ByteView> body = read_record(input, format)) return decode<T>(*body);
  --format.version;
  const std::optional<ByteView> body = read_record(input, format);
  if (!body) return std::nullopt;
  Bytes extended(body->begin(), body->end());
  Encoder(extended).write(default_field);
  return decode<T>(extended);
}

}  // namespace talvik
