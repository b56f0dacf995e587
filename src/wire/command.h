// What an operator can ask of the active manager. A new command needs a Command::Kind, a row in
// command.cpp and a case in CommandQueue::translate_command; the API, `talvik ctl` and the console
// are generated from the rows.
#pragma once

#include <functional>

#include "base/node_id.h"
#include "ledger/destinations.h"
#include "ledger/menu_request.h"
#include "ledger/notice.h"
#include "ledger/retention.h"

namespace talvik {

/// A time on the monotonic clock of one manager, as its status gives it.
struct EpochTime {
  uint64_t epoch = 0;
  Duration epoch_age{};
};

/// A verification of copies justifies a deletion for this long.
inline constexpr Duration kReceiptLifetime = 10s;

/// Checks that the verified copies are unchanged. Returns the time at which their verification
/// expires, or `std::nullopt` if it must be repeated.
using ReceiptCheck = std::function<std::optional<Time>()>;

struct Command {
  enum Kind : uint8_t {
    kStart,
    kPause,
    kResume,
    kStop,
    kMask,
    kUnmask,
    kDrain,
    kUndrain,
    kPrune,
    kPruneBlocks,
    kRetireRun,
    kRecordNotices,
    kResync,
    kConfigure,
    kPrescale,
    kAddDestination,
    kRecordTransfer,
    kApply,
    kRestart,
    kCancelRestart,
    kFinalize,
  };
  Kind kind = kStart;
  NodeId target;                          ///< See CommandSpec::target_roles.
  std::optional<EventNumber> from_event;  ///< kMask, kUnmask. Default: as early as possible.
  Duration duration{};                    ///< kStart. 0 means until kStop.
  RunNumber run = 0;                      ///< See RunScope.
  uint64_t request_id = 0;  ///< If not 0, a repetition of a recent command succeeds with no effect.
  int64_t unix_time_ns = 0;
  std::string user;
  std::string comment;
  std::string argument;        ///< See CommandSpec::argument_name.
  bool force = false;          ///< Carry it out whatever the health of the nodes.
  std::string refusal_reason;  ///< Set by the control server, to have a valid command refused.
  /// For several targets: their selector or group name, and the indices after that of `target`.
  std::string target_name;
  std::vector<uint16_t> further_indices;
  std::vector<NodeId> nodes;  ///< kRestart: the processes that `target_name` selects, sorted.
  LuminosityBlockPrune pruned_blocks;  ///< kPruneBlocks, kRecordTransfer. Its own `run` is ignored.
  std::vector<uint32_t> lost_blocks;   ///< Likewise: those that lack kept events.
  std::vector<uint32_t> recovered_blocks;  ///< kRecordTransfer. See EventRecovery.
  std::vector<Notice> notices;             ///< kRecordNotices, which gets no OperatorAction.
  MenuRequest menu;  ///< The control server makes it from `argument`, or for kApply from its file.
  std::string selection_hash;              ///< kApply. Unless it is empty, MenuReport must have it.
  DestinationRecord destination;           ///< kAddDestination.
  std::optional<DeletionReceipt> receipt;  ///< A deletion needs it, or `force`.
  RecordedLuminosityBlocks
      recorded_blocks;              ///< Those that a deletion covers. Set by the control server.
  std::optional<EpochTime> expiry;  ///< Of a deletion. It has also expired in any other epoch.
  Time deadline = kNever;           ///< The control server computes it from `expiry`.
  /// If not 0, the command has expired in any other epoch, and a refusal also holds for each
  /// repetition of `request_id`.
  uint64_t epoch = 0;
  std::string preparation_error;  ///< Set by the control server. Only a repetition can succeed.

  bool is_deletion() const { return kind == kPrune || kind == kPruneBlocks || kind == kRetireRun; }
  bool sets_menu() const { return kind == kConfigure || kind == kApply; }
  std::string get_target_name() const;
  std::vector<uint16_t> get_target_indices() const;
};

/// The meaning of Command::run.
enum class RunScope : uint8_t {
  kNext,     ///< The run that the command starts. Any other but 0 is refused.
  kCurrent,  ///< The current or last run. Any other but 0 is refused.
  kCluster,  ///< Like kCurrent, but the effect outlasts the run, so `ctl` names none by itself.
  kStopped,  ///< A required operand: any run that the command allows.
};

struct CommandSpec {
  Command::Kind kind;
  std::string_view name;
  std::string_view description;  ///< Empty hides the command from `talvik ctl` and the console.
  RunScope run_scope;
  std::vector<Role> target_roles;  ///< Empty if it has no target. A bare index has the first role.
  std::string_view argument_name;  ///< Of the required text in Command::argument, if it has one.
  bool is_argument_file = false;   ///< The operator names a file, and the argument is its text.
};

/// Indexed by Command::Kind.
const std::vector<CommandSpec>& get_command_specs();
const CommandSpec& get_command_spec(Command::Kind kind);

/// Returns a text such as "mask readout:17", which the ledger records. It omits a long argument.
std::string describe_command(const Command& command);

struct CommandResult {
  enum Status : uint8_t {
    kCommitted,
    kRefused,    ///< Invalid in the current state; `message` says why.
    kNotActive,  ///< Repeat it on the active manager, with the same `request_id`.
    kExpired,    ///< Command::expiry has passed.
  };
  Status status = kCommitted;
  std::string message;
  RunNumber run = 0;
  /// kMask, kUnmask: the recorded event number. kPrescale in a run: the luminosity block.
  /// kRestart: its id.
  EventNumber event = 0;
};

}  // namespace talvik
