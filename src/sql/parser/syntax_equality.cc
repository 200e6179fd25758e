#include "sql/parser/syntax_equality.h"

#include <algorithm>
#include <cstring>

namespace hexad::sql {
namespace {

// Either may be null.
using MessagePairs = std::vector<std::pair<const ProtobufCMessage*, const ProtobufCMessage*>>;

template <typename Field>
Field LoadField(const ProtobufCMessage& message, size_t offset) {
  return *reinterpret_cast<const Field*>(reinterpret_cast<const char*>(&message) + offset);
}

// Adds the pairs of child messages to `children`. The fields of a query are messages, strings or 32-bit numbers.
bool AreFieldsEqual(const ProtobufCFieldDescriptor& field, const ProtobufCMessage& left, const ProtobufCMessage& right,
                    MessagePairs& children) {
  using Child = const ProtobufCMessage*;
  if (field.label == PROTOBUF_C_LABEL_REPEATED) {
    const auto count = LoadField<size_t>(left, field.quantifier_offset);
    if (count != LoadField<size_t>(right, field.quantifier_offset)) return false;
    for (size_t index = 0; index < count && field.type == PROTOBUF_C_TYPE_MESSAGE; ++index) {
      children.emplace_back(LoadField<const Child*>(left, field.offset)[index],
                            LoadField<const Child*>(right, field.offset)[index]);
    }
    return true;
  }
  if (field.type == PROTOBUF_C_TYPE_MESSAGE) {
    children.emplace_back(LoadField<Child>(left, field.offset), LoadField<Child>(right, field.offset));
    return true;
  }
  if (field.type == PROTOBUF_C_TYPE_STRING)
    return std::strcmp(LoadField<const char*>(left, field.offset), LoadField<const char*>(right, field.offset)) == 0;
  return field.name == std::string_view("location") ||
         LoadField<uint32_t>(left, field.offset) == LoadField<uint32_t>(right, field.offset);
}

bool AreOwnFieldsEqual(const ParsedStatement& statement, const ProtobufCMessage& left, const ProtobufCMessage& right,
                       MessagePairs& children) {
  const ProtobufCMessageDescriptor* const descriptor = left.descriptor;
  if (descriptor != right.descriptor) return false;
  if (descriptor == &pg_query__a__const__descriptor) {
    const Literal first = statement.GetLiteral(reinterpret_cast<const ast::Constant&>(left));
    const Literal second = statement.GetLiteral(reinterpret_cast<const ast::Constant&>(right));
    return first.kind == second.kind && first.text == second.text;
  }
  if (descriptor == &pg_query__node__descriptor) {
    const auto kind = reinterpret_cast<const ast::Node&>(left).node_case;
    const ProtobufCFieldDescriptor* const field = protobuf_c_message_descriptor_get_field(descriptor, kind);
    return kind == reinterpret_cast<const ast::Node&>(right).node_case &&
           (field == nullptr || AreFieldsEqual(*field, left, right, children));
  }
  return std::ranges::all_of(std::span(descriptor->fields, descriptor->n_fields),
                             [&](const auto& field) { return AreFieldsEqual(field, left, right, children); });
}

}  // namespace

bool AreMessagesEqual(const ParsedStatement& statement, const ProtobufCMessage& left, const ProtobufCMessage& right) {
  for (MessagePairs pending_pairs = {{&left, &right}}; !pending_pairs.empty();) {
    const auto [first, second] = pending_pairs.back();
    pending_pairs.pop_back();
    if (first == second) continue;
    if (first == nullptr || second == nullptr || !AreOwnFieldsEqual(statement, *first, *second, pending_pairs))
      return false;
  }
  return true;
}

}  // namespace hexad::sql
