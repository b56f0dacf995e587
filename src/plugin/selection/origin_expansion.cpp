#include "plugin/selection/origin_expansion.h"

#include <elf.h>

#include <algorithm>
#include <cstring>

namespace talvik {
namespace {

constexpr uint64_t kMaxPageSize = 64 << 10;

/// Returns zeros if the object is not within `file`.
template <class T>
T read_object(ByteView file, uint64_t offset) {
  T object{};
  if (offset <= file.size() && sizeof object <= file.size() - offset)
    std::memcpy(&object, &file[offset], sizeof object);
  return object;
}

void append_bytes(Bytes& output, ByteView bytes) {
  std::ranges::copy(bytes, std::back_inserter(output));
}

template <class T>
FileEdit make_edit(uint64_t offset, const T& object) {
  const ByteView bytes = view_object(object);
  return {offset, {bytes.begin(), bytes.end()}};
}

std::string read_string(ByteView file, uint64_t offset) {
  std::string text;
  while (const char character = read_object<char>(file, offset++)) text += character;
  return text;
}

/// Returns the size of the $ORIGIN or ${ORIGIN} that `text` starts with, or else 0.
size_t match_origin(std::string_view text) {
  constexpr std::string_view kPlain = "$ORIGIN";
  constexpr std::string_view kBraced = "${ORIGIN}";
  if (text.starts_with(kBraced)) return kBraced.size();
  if (!text.starts_with(kPlain)) return 0;
  const uint8_t next = text.size() > kPlain.size() ? text[kPlain.size()] : '/';
  return std::isalnum(next) != 0 || next == '_' ? 0 : kPlain.size();
}

std::string expand_origin(std::string_view text, const std::string& directory) {
  std::string expanded;
  while (!text.empty()) {
    const size_t size = match_origin(text);
    expanded += size > 0 ? directory : text.substr(0, 1);
    text.remove_prefix(std::max<size_t>(size, 1));
  }
  return expanded;
}

/// Leaves out PT_PHDR, which describes the table's own position.
std::vector<Elf64_Phdr> read_segments(ByteView library, const Elf64_Ehdr& header) {
  std::vector<Elf64_Phdr> segments;
  for (size_t index = 0; index < header.e_phnum; ++index) {
    const auto segment =
        read_object<Elf64_Phdr>(library, header.e_phoff + index * sizeof(Elf64_Phdr));
    if (segment.p_type != PT_PHDR) segments.push_back(segment);
  }
  return segments;
}

std::vector<Elf64_Dyn> read_dynamic_entries(ByteView library, uint64_t offset) {
  std::vector<Elf64_Dyn> entries;
  for (; read_object<Elf64_Dyn>(library, offset).d_tag != DT_NULL; offset += sizeof(Elf64_Dyn))
    entries.push_back(read_object<Elf64_Dyn>(library, offset));
  return entries;
}

}  // namespace

// The new strings are longer than the old ones. They go into a new segment at the end of the file,
// after a copy of the program header table that also lists this segment.
std::vector<FileEdit> plan_origin_expansion(ByteView library, const std::string& directory) {
  auto header = read_object<Elf64_Ehdr>(library, 0);
  std::vector<Elf64_Phdr> segments = read_segments(library, header);
  const auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments.end()) return {};
  std::vector<Elf64_Dyn> entries = read_dynamic_entries(library, dynamic->p_offset);
  const auto table = std::ranges::find(entries, Elf64_Sxword{DT_STRTAB}, &Elf64_Dyn::d_tag);
  if (table == entries.end()) return {};
  const uint64_t strings_address = table->d_un.d_ptr;
  uint64_t strings_offset = library.size();
  uint64_t end_address = 0;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    end_address = std::max(end_address, round_up(segment.p_vaddr + segment.p_memsz, kMaxPageSize));
    if (strings_address - segment.p_vaddr < segment.p_filesz)
      strings_offset = segment.p_offset + (strings_address - segment.p_vaddr);
  }

  const uint64_t headers_size = (segments.size() + 1) * sizeof(Elf64_Phdr);
  std::vector<FileEdit> edits;
  std::string new_strings;
  for (size_t index = 0; index < entries.size(); ++index) {
    Elf64_Dyn& entry = entries[index];
    if (entry.d_tag != DT_RUNPATH && entry.d_tag != DT_RPATH && entry.d_tag != DT_NEEDED) continue;
    const std::string text = read_string(library, strings_offset + entry.d_un.d_val);
    const std::string expanded = expand_origin(text, directory);
    if (expanded == text) continue;
    entry.d_un.d_val = end_address + headers_size + new_strings.size() - strings_address;
    new_strings += expanded + '\0';
    edits.push_back(make_edit(dynamic->p_offset + index * sizeof entry, entry));
  }
  if (edits.empty()) return {};

  const uint64_t size = headers_size + new_strings.size();
  header.e_phoff = round_up(library.size(), kMaxPageSize);
  segments.push_back(
      {PT_LOAD, PF_R, header.e_phoff, end_address, end_address, size, size, kMaxPageSize});
  header.e_phnum = segments.size();
  edits.push_back(make_edit(0, header));
  Bytes& contents = edits.emplace_back(FileEdit{header.e_phoff}).bytes;
  for (const Elf64_Phdr& segment : segments) append_bytes(contents, view_object(segment));
  append_bytes(contents, view_text(new_strings));
  return edits;
}

}  // namespace talvik
