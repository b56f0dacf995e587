// The messages with which the active manager gives filters the menu of the ledger.
#pragma once

#include "base/checksum.h"
#include "ledger/menu_request.h"
#include "ledger/reduction.h"
#include "wire/message_types.h"

namespace talvik {

struct RequestedSelection {
  SelectionCode code;
  uint64_t generation = 0;  ///< See MenuGeneration.
  /// While its workers report another description, the filter keeps restarting them. 0 is any.
  uint64_t description_id = 0;
  std::vector<std::string> files;  ///< See SelectionConfig.
  /// It is not in the ledger yet, so the filter needs the file itself and not an earlier copy.
  bool is_candidate = false;
  std::string library_target;  ///< See Menu.
  TALVIK_FIELDS(code, generation, description_id, files, is_candidate, library_target)

  uint64_t compute_id() const { return code.compute_id(generation); }
};

/// Manager to filter: it starts these selections, and ends every other one, but `retained_id` only
/// if that is not ready.
struct SelectionRequest {
  static constexpr MessageType kType = MessageType::kSelectionRequest;
  static constexpr size_t kMaxCount = 3;
  uint64_t epoch = 0;
  /// First that of the open run, or else of the next; then those of possible later runs.
  std::vector<RequestedSelection> selections;
  uint64_t retained_id = 0;
  /// No filter can run the selection of the draining run, so each event gets a selection error.
  bool stores_unselected = false;
  bool is_run_open = false;
  TALVIK_FIELDS(epoch, selections, retained_id, stores_unselected, is_run_open)
};

struct SelectionState {
  enum Phase : uint8_t { kPreparing, kReady, kFailed };
  uint64_t id = 0;  ///< Of the RequestedSelection.
  Phase phase = kPreparing;
  uint64_t description_id = 0;  ///< With kReady.
  std::string error;            ///< With kFailed, which lasts until a retry succeeds.
  TALVIK_FIELDS(id, phase, description_id, error)
  bool operator==(const SelectionState&) const = default;
};

/// Filter to manager, on each change, and before the first FilterStatus for a manager or
/// connection.
struct SelectionStatus {
  static constexpr MessageType kType = MessageType::kSelectionStatus;
  uint64_t settings_hash = 0;  ///< Of its cluster file; see MenuRequest. Only an alarm needs it.
  std::vector<SelectionState> selections;
  TALVIK_FIELDS(settings_hash, selections)
  bool operator==(const SelectionStatus&) const = default;

  /// A selection that the filter has not heard of is preparing.
  SelectionState get_state(uint64_t id) const {
    const auto match = std::ranges::find(selections, id, &SelectionState::id);
    return match == selections.end() ? SelectionState{id} : *match;
  }
  bool is_ready(uint64_t id, uint64_t description_id) const {
    return get_state(id) == SelectionState{id, SelectionState::kReady, description_id};
  }
};

/// Manager to a filter on which the selection is ready.
struct DescriptionRequest {
  static constexpr MessageType kType = MessageType::kDescriptionRequest;
  uint64_t selection_id = 0;
  TALVIK_FIELDS(selection_id)
};

struct DescriptionResponse {
  static constexpr MessageType kType = MessageType::kDescriptionResponse;
  SelectionDescription description;
  TALVIK_FIELDS(description)
};

/// What decides a verdict, as a filter needs it.
struct CompactMenu {
  uint64_t selection_id = 0;
  uint64_t description_id = 0;
  std::vector<PathPrescale> prescales;  ///< Those other than 1.
  Reduction reduction;
  TALVIK_FIELDS(selection_id, description_id, prescales, reduction)

  /// Assignments and reports cite this.
  uint64_t compute_id() const { return compute_crc64(encode(*this)); }
};

/// Manager to filter, before an Assignment whose menu differs from that of the previous one, or
/// that is the first after a SelectionStatus.
struct MenuAnnouncement {
  static constexpr MessageType kType = MessageType::kMenuAnnouncement;
  uint64_t epoch = 0;
  CompactMenu menu;
  TALVIK_FIELDS(epoch, menu)
};

}  // namespace talvik
