#include "format/record_file.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace talvik {
namespace {

struct RecordHeader {
  uint32_t checksum;
  uint32_t magic;
  uint16_t version;
  uint32_t size;
  TALVIK_FIELDS(checksum, magic, version, size)
};

}  // namespace

uint64_t get_record_size(ByteView input) {
  RecordHeader header{};
  return kRecordHeaderSize + (Decoder(input).read(header) ? header.size : 0);
}

void append_record(Bytes& output, RecordFormat format, ByteView body) {
  const size_t start = output.size();
  Encoder encoder(output);
  encoder.write(RecordHeader{0, format.magic, format.version, static_cast<uint32_t>(body.size())});
  encoder.write_bytes(body);
  const uint32_t checksum = compute_crc32c(ByteView(output).subspan(start + sizeof checksum));
  std::memcpy(&output[start], &checksum, sizeof checksum);
}

std::optional<ByteView> read_record(ByteView& input, RecordFormat format) {
  Decoder decoder(input);
  RecordHeader header{};
  if (!decoder.read(header) || header.magic != format.magic || header.version != format.version ||
      header.size > decoder.get_remaining().size()) {
    return std::nullopt;
  }
  const ByteView record = input.first(input.size() - decoder.get_remaining().size() + header.size);
  if (header.checksum != compute_crc32c(record.subspan(sizeof header.checksum))) {
    return std::nullopt;
  }
  input = input.subspan(record.size());
  return record.last(header.size);
}

}  // namespace talvik
