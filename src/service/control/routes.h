// Names that the server and the client of the HTTP API share.
#pragma once

namespace talvik {

inline constexpr const char* kStatusPath = "/v1/status";
inline constexpr const char* kCommandsPath = "/v1/commands";
inline constexpr const char* kStandbyStatePath = "/v1/standby-state";
/// The HTTP status for a request with node detail while too many others are in progress.
inline constexpr int kOverloadStatus = 429;
/// The epoch of the active manager that answers.
inline constexpr const char* kEpochHeader = "Talvik-Epoch";
/// Marks the answers of an active manager that cannot commit, and may thus have been replaced.
/// The value is its epoch.
inline constexpr const char* kUnconfirmedEpochHeader = "Talvik-Unconfirmed-Epoch";

}  // namespace talvik
