// Reads typed values from a TOML document, with errors that name the file, line and key.
#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "config/syntax/units.h"

namespace talvik {

inline constexpr Duration kMaxDuration = 24h * 3650;

/// Each `read_` method assigns to `target`, which may be a std::optional, only if `key` is
/// present. A key that no method has asked for is an error when the table's visitor returns.
class TableReader {
 public:
  using Visitor = std::function<void(TableReader&)>;

  enum class UnknownKeys : uint8_t { kRefuse, kRemove };
  struct Document {
    std::string text;  ///< TOML without comments and with absolute paths.
    std::map<std::string, std::string> resolved_keys;  ///< See Config::resolved_keys.
    std::set<std::string> reserved_keys;  ///< Those of `reserve_keys` that are present.
  };

  /// Parses `text`, applies `overrides` and visits the root table. See parse_config for the
  /// parameters.
  static Document read_document(std::string_view text, const std::string& name,
                                const std::vector<std::string>& overrides, UnknownKeys unknown_keys,
                                const Visitor& visitor);

  /// Visits [key], or an empty table if it is absent.
  void read_table(std::string_view key, const Visitor& visitor);
  /// Visits each [[key]].
  void read_tables(std::string_view key, const Visitor& visitor);
  /// Leaves the keys at `paths`, such as "node.speed", to a later visitor: they are not unknown in
  /// this table and those below it. `paths` must outlive the reader.
  void reserve_keys(std::span<const std::string_view> paths);
  /// These visit [key] or each [[key]] again, so that `visitor` can read reserved keys, or call
  /// `fail`.
  void inspect_table(std::string_view key, const Visitor& visitor) const;
  void inspect_tables(std::string_view key, const Visitor& visitor) const;

  /// True for the stored text of an earlier run or launch, which newer checks must not refuse.
  bool is_recorded() const;
  bool contains(std::string_view key) const;
  void require_keys(std::initializer_list<std::string_view> keys) const;
  /// Throws an InputError that locates `key`.
  [[noreturn]] void fail(std::string_view key, std::string_view message) const;

  /// `parser` converts the text of a scalar, and throws InputError if it is invalid.
  template <class T, class Parser>
  void read_value(std::string_view key, T& target, const Parser& parser) {
    visit_scalars(key, false, [&](std::string_view text) { target = parser(text); });
  }
  /// Accepts an array or a single scalar.
  template <class T, class Parser>
  void read_list(std::string_view key, std::vector<T>& target, const Parser& parser) {
    visit_scalars(key, true, [&](std::string_view text) { target.emplace_back(parser(text)); });
  }

  template <class T>
  void read_duration(std::string_view key, T& target, Duration min = 0s,
                     Duration max = kMaxDuration) {
    read_bounded(key, target, parse_duration, format_duration, min, max);
  }
  template <class T>
  void read_size(std::string_view key, T& target, uint64_t min = 0, uint64_t max = kMaxValue<T>) {
    read_bounded(key, target, parse_size, format_size, min, max);
  }
  template <class T>
  void read_integer(std::string_view key, T& target, uint64_t min = 0,
                    uint64_t max = kMaxValue<T>) {
    read_bounded(key, target, parse_integer, format_integer, min, max);
  }
  template <class T>
  void read_number(std::string_view key, T& target, double min, double max) {
    read_bounded(key, target, parse_number, format_number, min, max);
  }
  template <class T>
  void read_fraction(std::string_view key, T& target) {
    read_number(key, target, 0, 1);
  }
  template <class T>
  void read_bit_rate(std::string_view key, T& target) {
    read_value(key, target, parse_bit_rate);
  }
  /// `names` is in the order of the enumerators.
  template <class Enum>
  void read_enum(std::string_view key, Enum& target, const std::vector<std::string_view>& names) {
    read_value(key, target,
               [&](std::string_view text) { return static_cast<Enum>(find_name(text, names)); });
    record_value(key, std::string(names.at(static_cast<size_t>(target))));
  }
  void read_rate(std::string_view key, double& target, double min, double max);
  void read_boolean(std::string_view key, bool& target);
  void read_text(std::string_view key, std::string& target);
  /// A relative path starts at the file's directory, or for an override at the working directory.
  void read_path(std::string_view key, std::filesystem::path& target);
  /// Like read_path, but `target` keeps its symbolic links, so it follows a later change of one.
  void read_link_path(std::string_view key, std::filesystem::path& target);
  /// Like read_path, for an array or a single path. It does not resolve their symbolic links.
  void read_paths(std::string_view key, std::vector<std::string>& target);
  /// Converts the table [key], whatever keys it has, to a JSON object.
  void read_json(std::string_view key, std::string& target);

 private:
  struct State;
  using PathResolver = std::filesystem::path (*)(const std::filesystem::path& directory,
                                                 const std::filesystem::path& relative,
                                                 std::error_code& error);

  template <class T>
  static constexpr uint64_t kMaxValue =
      std::numeric_limits<typename decltype(std::optional(T()))::value_type>::max();

  explicit TableReader(State& state) : state_(state) {}
  static void visit_table(State state, const Visitor& visitor);
  static std::string format_integer(uint64_t value);
  static std::string format_number(double value);
  static size_t find_name(std::string_view text, const std::vector<std::string_view>& names);
  std::filesystem::path resolve_path(std::string_view key, size_t index, std::string_view text,
                                     PathResolver resolver);
  void record_value(std::string_view key, std::string value);
  void visit_scalars(std::string_view key, bool allow_array,
                     const std::function<void(std::string_view)>& visitor);

  template <class T, class Value>
  void read_bounded(std::string_view key, T& target, Value (*parser)(std::string_view),
                    std::string (*formatter)(Value), Value min, Value max) {
    read_value(key, target, [&](std::string_view text) {
      const Value value = parser(text);
      if (value < min) throw InputError("must be at least " + formatter(min));
      if (value > max) throw InputError("must be at most " + formatter(max));
      return value;
    });
    if (const std::optional<Value> value = target) record_value(key, formatter(*value));
  }

  State& state_;
};

}  // namespace talvik
