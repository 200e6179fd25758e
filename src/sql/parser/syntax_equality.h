#pragma once

#include "sql/parser/parser.h"

namespace hexad::sql {

// Whether two nodes of `statement` differ only in their locations.
bool AreMessagesEqual(const ParsedStatement& statement, const ProtobufCMessage& left, const ProtobufCMessage& right);

}  // namespace hexad::sql
