// The built-in scalar functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/session/execution_context.h"
#include "sql/value.h"

namespace hexad::sql {

struct Function {
  std::string_view name;
  TypeId result_type;
  // Not called with a NULL argument.
  Value (*call)(ExecutionContext& context, const Value& argument);
  std::optional<TypeId> argument_type;
  // It has a side effect, or its result may change within a statement.
  bool is_volatile = false;
  // Set if SQL spells the function as the keyword `name`, which stands for a cast of the result to this type.
  TypeId keyword_type = TypeId::kUnknown;

  [[nodiscard]] bool IsKeyword() const { return keyword_type != TypeId::kUnknown; }
};

std::optional<int32_t> FindFunction(std::string_view name);
const Function& GetFunction(int32_t index);

}  // namespace hexad::sql
