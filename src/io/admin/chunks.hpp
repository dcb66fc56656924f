// Carries an operator message of any size over the segments of a connection.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "transport/connection.hpp"

namespace interlock::admin {

inline constexpr std::size_t kMaxMessageSize = std::size_t{32} << 20;

// Encrypts a part of a message. An empty part only shows that the sender makes progress.
void write_part(transport::Connection& connection, std::string_view part);
// Encrypts the rest of a message.
void write_message(transport::Connection& connection, std::string_view message);
// Encrypts the reason for a refusal, instead of a message.
void write_refusal(transport::Connection& connection, std::string_view reason);

// Appends the chunks that have arrived to `message`, and returns whether it is complete.
// Throws ProtocolError for a refusal, a malformed chunk, or more than kMaxMessageSize bytes.
bool read_message(transport::Connection& connection, std::string& message);

}  // namespace interlock::admin
