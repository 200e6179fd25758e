// The built-in functions, operators and aggregates. An operator is a function whose name is its symbol.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"

namespace hexad::sql {

// Types that only signatures have, with PostgreSQL's OIDs. kAnyType accepts each argument as it is, and a literal as
// text. Within a call, every kAnyElement is one type, and every kAnyArray is the array of that type.
inline constexpr TypeId kAnyType{2276};
inline constexpr TypeId kAnyArray{2277};
inline constexpr TypeId kAnyElement{2283};
// A kAnyElement that is an enum type.
inline constexpr TypeId kAnyEnum{3500};

// There are no composite values, so a whole row is an argument only as a json, which this function makes. Its operands
// are a value that is NULL if the row is, and then the name and the value of each column.
inline constexpr std::string_view kRowFunctionName = "ROW";
// NULLIF of a date or a timestamp, and a timestamptz.
inline constexpr std::string_view kLocalTimeNullIfName = "NULLIF OF LOCAL TIME";

// The values of one call, converted to the signature's types.
struct Arguments {
  ExecutionContext& context;
  const Expression& call;
  std::span<const Value* const> values;

  [[nodiscard]] size_t GetCount() const { return values.size(); }
  const Value& operator[](size_t index) const { return *values[index]; }
  [[nodiscard]] int64_t GetInteger(size_t index) const { return std::get<int64_t>(*values[index]); }
  // For every type whose values are strings.
  [[nodiscard]] const std::string& GetText(size_t index) const { return std::get<std::string>(*values[index]); }
  [[nodiscard]] TypeId GetType(size_t index) const { return call.operands[index].type.id; }
  [[nodiscard]] TypeId GetResultType() const { return call.type.id; }
  // What a client would receive for an argument that is not NULL.
  [[nodiscard]] std::string FormatText(size_t index) const;
};

inline Value ConvertBoolean(bool value) { return static_cast<int64_t>(value); }

enum class Volatility : uint8_t {
  // The result depends only on the arguments, so the planner may compute it, and an index may store it.
  kImmutable,
  // The result is the same throughout a statement.
  kStable,
  // It has a side effect, may suspend, or its result may change within a statement.
  kVolatile,
};

// Of one group. An aggregate uses the members that it needs.
struct AggregateState {
  Value value;
  // Cannot overflow before 2^64 rows.
  __int128 integer_sum = 0;
  // The rows so far, including the one that is being added.
  int64_t row_count = 0;
};

struct AggregateCallbacks {
  void (*add_row)(const Arguments& arguments, AggregateState& state);
  // `arguments` has types but no values. More rows may be added afterwards.
  Value (*get_result)(const Arguments& arguments, const AggregateState& state);
  // The result shows the order of the rows.
  bool is_order_sensitive = false;
};

// The rows of one call of a set-returning function.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;
  // Sets one value for each result column. Returns false after the last row.
  virtual bool GenerateRow(std::span<Value> row) = 0;
};

// Gives `values`, row after row.
std::unique_ptr<RowGenerator> GenerateValues(std::vector<Value> values);

struct Function {
  // A name with capitals is that of SQL syntax, such as NULLIF, and cannot be called as a function.
  std::string_view name;
  std::vector<TypeId> argument_types;
  TypeId result_type;
  // If this, `aggregate` and `create_generator` are null, the signature is PostgreSQL's, and calls are refused.
  Value (*call)(const Arguments& arguments) = nullptr;
  Volatility volatility = Volatility::kImmutable;
  // It is not called with a NULL argument: the result is NULL, an aggregate skips the row, and a set is empty.
  bool is_strict = true;
  // The last argument occurs one or more times.
  bool is_variadic = false;
  // Arguments are converted as for a column, not only by implicit casts.
  bool uses_assignment_casts = false;
  // Set if SQL spells the function as the keyword `name`, which stands for a cast of the result to this type.
  TypeId keyword_type = TypeId::kUnknown;
  // Throws 0A000 for an unsupported constant operand of `call`, so that the refusal precedes any execution.
  void (*check_constants)(const Expression& call) = nullptr;
  const AggregateCallbacks* aggregate = nullptr;
  bool is_window_function = false;
  // The generator copies what it needs of `arguments`.
  std::unique_ptr<RowGenerator> (*create_generator)(const Arguments& arguments) = nullptr;
  // Of a set-returning function that names its columns. Otherwise it has one, of `result_type`.
  std::vector<std::pair<std::string_view, TypeId>> result_columns;
  // Set for a function without overloads whose arguments can be named or omitted. An omitted one is zero.
  std::vector<std::string_view> argument_names;

  [[nodiscard]] bool IsKeyword() const { return keyword_type != TypeId::kUnknown; }
  [[nodiscard]] bool IsOperator() const;
  [[nodiscard]] bool IsSupported() const {
    return call != nullptr || aggregate != nullptr || create_generator != nullptr || is_window_function;
  }
};

using FunctionList = std::vector<Function>;

// One for each file of this directory.
void AddAdvisoryLockFunctions(FunctionList& list);
void AddAggregateFunctions(FunctionList& list);
void AddArrayFunctions(FunctionList& list);
void AddBinaryFunctions(FunctionList& list);
void AddCatalogFunctions(FunctionList& list);
void AddDatetimeFunctions(FunctionList& list);
void AddEnumFunctions(FunctionList& list);
void AddIntervalFunctions(FunctionList& list);
void AddJsonConstructorFunctions(FunctionList& list);
void AddJsonFunctions(FunctionList& list);
void AddMathFunctions(FunctionList& list);
void AddPatternFunctions(FunctionList& list);
void AddSequenceFunctions(FunctionList& list);
void AddSessionFunctions(FunctionList& list);
void AddSetFunctions(FunctionList& list);
void AddStringFunctions(FunctionList& list);
void AddSyntaxFunctions(FunctionList& list);
void AddTemplateFunctions(FunctionList& list);

// An index is valid only within this process.
const Function& GetFunction(int32_t index);
std::span<const Function> ListFunctions();
// The indexes of the functions with this name.
std::span<const int32_t> ListOverloads(std::string_view name);

inline bool IsSetFunction(const Expression& expression) {
  return expression.kind == ExpressionKind::kFunction && GetFunction(expression.detail).create_generator != nullptr;
}
// The columns that `expression` gives in FROM. A lone column of a function that names none has an empty name.
std::vector<ResultColumn> ListResultColumns(const Expression& expression);
// For a min or a max of a bare column, the order whose first row that is not NULL has the result.
std::optional<SortKey> FindExtremeOrder(const Aggregate& aggregate);

struct Overload {
  int32_t index = 0;
  // Without polymorphic types.
  std::vector<TypeId> argument_types;
  TypeId result_type = TypeId::kUnknown;
};

// Chooses as PostgreSQL does. Returns std::nullopt if no function accepts the arguments, and throws 42725 if several
// accept them equally well. In overloads.cc.
std::optional<Overload> ResolveOverload(std::string_view name, std::span<const TypeId> argument_types);
// The index of the function `name` for `operands`, which already have its types. Throws 0A000 if there is none.
int32_t FindBoundFunction(std::string_view name, std::span<const Expression> operands);
// Such as "round(numeric, integer)".
std::string FormatSignature(std::string_view name, std::span<const TypeId> argument_types);

// For Function::check_constants: the text of an operand, or null if it is not a constant.
inline const std::string* FindConstantText(const Expression& call, size_t index) {
  const bool is_constant = index < call.operands.size() && call.operands[index].kind == ExpressionKind::kConstant;
  return is_constant ? std::get_if<std::string>(&call.operands[index].value) : nullptr;
}

}  // namespace hexad::sql
