#include "sql/expression/deparse.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "sql/expression/binder.h"
#include "sql/functions/legacy_regex.h"
#include "sql/functions/registry.h"
#include "sql/parser/identifier.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

constexpr size_t kIndentWidth = 4;

bool IsKeywordFunction(const Expression& expression) {
  return expression.kind == kFunction && GetFunction(expression.detail).IsKeyword();
}

bool IsImplicitCast(const Expression& expression) {
  return expression.kind == kCast && !IsLegacyCast(expression) &&
         CastContext{expression.detail} != CastContext::kExplicit;
}

const Expression& SkipImplicitCasts(const Expression& expression) {
  return IsImplicitCast(expression) ? SkipImplicitCasts(expression.operands[0]) : expression;
}

// Only such an IN can be printed with ANY, since there are no arrays of arrays.
bool IsListOfScalars(const Expression& expression) {
  return expression.kind == kIn && !IsArray(expression.operands[0].type.id);
}

// How an expression binds to its neighbours. From kAdditive on, each is an operator that may need parentheses.
enum class Syntax {
  kPrimary,
  kAdditive,
  kMultiplicative,
  kOtherOperator,
  kQuantifier,
  kNegation,
  kConjunction,
  kDisjunction
};

Syntax GetSyntax(const Expression& expression) {
  switch (expression.kind) {
    case kArithmetic:
    case kDateArithmetic:
      if (expression.operands[0].kind == kConstant && expression.operands[0].detail == kIsOperandOfSign)
        return Syntax::kOtherOperator;
      return ArithmeticOperator{expression.detail} <= ArithmeticOperator::kSubtract ? Syntax::kAdditive
                                                                                    : Syntax::kMultiplicative;
    case kComparison:
    case kConcatenation:
    case kIsNull:
      return Syntax::kOtherOperator;
    case kFunction: {
      const Function& function = GetFunction(expression.detail);
      if (expression.operands.size() == 2 && (function.name == "+" || function.name == "-")) return Syntax::kAdditive;
      if (function.name == "*" || function.name == "/") return Syntax::kMultiplicative;
      return function.IsOperator() || function.name.starts_with("IS ") ? Syntax::kOtherOperator : Syntax::kPrimary;
    }
    case kIn:
      return IsArray(expression.operands[0].type.id) ? Syntax::kDisjunction : Syntax::kQuantifier;
    case kAny:
    case kAll:
      return Syntax::kQuantifier;
    case kNot:
      return expression.operands[0].kind == kIsNull || IsListOfScalars(expression.operands[0])
                 ? GetSyntax(expression.operands[0])
                 : Syntax::kNegation;
    case kAnd:
      return Syntax::kConjunction;
    case kOr:
      return Syntax::kDisjunction;
    default:
      return Syntax::kPrimary;
  }
}

// PostgreSQL's rule for its pretty form.
bool NeedsParentheses(Syntax operand, Syntax parent, bool is_first) {
  using enum Syntax;
  if (operand == kPrimary || operand == kQuantifier) return operand == kQuantifier;
  if (operand >= kNegation) return parent <= kNegation || (operand == kDisjunction && parent != kDisjunction);
  if (operand <= kMultiplicative && (parent == kAdditive || parent == kMultiplicative))
    return operand < parent || (operand == parent && !is_first);
  return parent < kNegation;
}

class Deparser {
 public:
  Deparser(const Table& table, const DeparseOptions& options)
      : table_(table), context_(options.context), is_pretty_(options.is_pretty) {}

  std::string FormatWithoutImplicitCast(const Expression& outer_expression) {
    const Expression& expression = SkipImplicitCasts(outer_expression);
    if (expression.kind == kColumn) return QuoteIdentifier(table_.columns[expression.detail].name);
    if (expression.kind == kConstant && expression.type.id == TypeId::kInterval && !IsNull(expression.value))
      return FormatConstant(TypeId::kInterval, expression.value, /*has_label=*/false) +
             "::" + FormatType(expression.type);
    if (expression.kind == kConstant) return FormatConstant(GetSourceType(expression), expression.value);
    std::string text = FormatOperator(expression);
    return is_pretty_ || GetSyntax(expression) == Syntax::kPrimary ? text : "(" + text + ")";
  }

 private:
  [[nodiscard]] std::string FormatType(Type type) const { return FormatCastTarget(type, context_.resolver); }

  // The type before an implicit conversion, which for a column or a constant may have left no node.
  [[nodiscard]] TypeId GetSourceType(const Expression& expression) const {
    if (IsImplicitCast(expression)) return GetSourceType(expression.operands[0]);
    if (expression.kind == kColumn) return table_.columns[expression.detail].type.id;
    return expression.kind == kConstant && expression.detail > 0 ? static_cast<TypeId>(expression.detail)
                                                                 : expression.type.id;
  }

  std::string FormatCastOf(const Expression& operand, Type type) {
    const bool is_bare = is_pretty_ && GetSyntax(SkipImplicitCasts(operand)) == Syntax::kPrimary;
    const std::string text = FormatWithoutImplicitCast(operand);
    return fmt::format("{}::{}", is_bare ? text : "(" + text + ")", FormatType(type));
  }

  std::string FormatArgument(const Expression& expression) {
    if (GetSourceType(expression) == expression.type.id) return FormatWithoutImplicitCast(expression);
    return FormatCastOf(expression, expression.type);
  }

  std::string FormatOperand(const Expression& operand, Syntax parent, bool is_first = true) {
    const TypeId source_type = GetSourceType(operand);
    if (source_type != operand.type.id && !HasMixedTypeOperators(source_type, operand.type.id))
      return FormatArgument(operand);
    std::string text = FormatWithoutImplicitCast(operand);
    return is_pretty_ && NeedsParentheses(GetSyntax(SkipImplicitCasts(operand)), parent, is_first) ? "(" + text + ")"
                                                                                                   : text;
  }

  std::string FormatConditions(const Expression& expression) {
    std::string text;
    for (const Expression& operand : expression.operands) {
      if (!text.empty()) text += expression.kind == kAnd ? " AND " : " OR ";
      text += FormatOperand(operand, GetSyntax(expression));
    }
    // A row without fields has no conditions.
    return text.empty() ? "true" : text;
  }

  std::string FormatList(std::span<const Expression> expressions, std::string_view separator) {
    std::string text;
    for (const Expression& expression : expressions) {
      if (!text.empty()) text += separator;
      text += FormatArgument(expression);
    }
    return text;
  }

  // Has no label if the parser gives the literal this type by itself, or if `has_label` is false.
  [[nodiscard]] std::string FormatConstant(TypeId type, const Value& value, bool has_label = true) const {
    const std::string label = has_label && type != TypeId::kUnknown ? "::" + FormatType({type}) : "";
    if (IsNull(value)) return "NULL" + label;
    if (type == TypeId::kBoolean) return IsTrue(value) ? "true" : "false";
    std::string text;
    AppendEncodedValue(type == TypeId::kUnknown ? TypeId::kText : type, Format::kText, value, context_, text);
    const bool is_number_token =
        type == TypeId::kInt4 || (type == TypeId::kNumeric && text.find('.') != std::string::npos);
    return is_number_token && IsDigit(text.front()) ? text : QuoteLiteral(text) + label;
  }

  std::string FormatCast(const Expression& cast) {
    const Expression& operand = cast.operands[0];
    if (IsKeywordFunction(operand) && GetFunction(operand.detail).keyword_type == cast.type.id) {
      const std::string_view keyword = GetFunction(operand.detail).name;
      return cast.type.modifier < 0 ? std::string(keyword) : fmt::format("{}({})", keyword, cast.type.modifier);
    }
    if (operand.kind == kConstant && GetSourceType(operand) == cast.type.id) {
      return FormatConstant(cast.type.id, operand.value, /*has_label=*/false) + "::" + FormatType(cast.type);
    }
    return FormatCastOf(operand, cast.type);
  }

  std::string FormatInfix(const Expression& expression, std::string_view name) {
    const Expression& left = expression.operands[0];
    const std::string right_text = FormatOperand(expression.operands[1], GetSyntax(expression), /*is_first=*/false);
    if (left.kind == kConstant && left.detail == kIsOperandOfSign) return fmt::format("{} {}", name, right_text);
    return fmt::format("{} {} {}", FormatOperand(left, GetSyntax(expression)), name, right_text);
  }

  std::string FormatIn(const Expression& expression, std::string_view comparison) {
    const std::span<const Expression> items = std::span(expression.operands).subspan(1);
    const auto is_varchar = [this](const Expression& item) { return GetSourceType(item) == TypeId::kVarchar; };
    const bool is_varchar_array = std::ranges::all_of(items, is_varchar);
    std::string list;
    for (const Expression& item : items) {
      if (!list.empty()) list += ", ";
      list += is_varchar_array ? FormatWithoutImplicitCast(item) : FormatArgument(item);
    }
    std::string array = "ARRAY[" + list + "]";
    if (is_varchar_array) array = (is_pretty_ ? array : "(" + array + ")") + "::text[]";
    return fmt::format("{} {} ({})", FormatOperand(expression.operands[0], Syntax::kQuantifier), comparison, array);
  }

  std::string FormatListOfArrays(const Expression& expression) {
    Expression alternatives = MakeExpression(kOr, expression.type);
    for (const Expression& item : std::span(expression.operands).subspan(1)) {
      alternatives.operands.push_back(
          MakeExpression(kComparison, expression.type, Comparison::kEqual, expression.operands[0], item));
    }
    return FormatConditions(alternatives);
  }

  // A cast would change the type of the result, which is that of the first operand.
  std::string FormatNullIfOperand(const Expression& operand) {
    return HasMixedTypeOperators(GetSourceType(operand), operand.type.id) ? FormatWithoutImplicitCast(operand)
                                                                          : FormatArgument(operand);
  }

  std::string FormatNegation(const Expression& operand) {
    if (operand.kind == kIsNull) return FormatOperand(operand.operands[0], Syntax::kOtherOperator) + " IS NOT NULL";
    return IsListOfScalars(operand) ? FormatIn(operand, "<> ALL") : "NOT " + FormatOperand(operand, Syntax::kNegation);
  }

  std::string FormatCase(std::span<const Expression> operands) {
    const std::string line_start = "\n" + std::string(kIndentWidth * case_depth_++, ' ');
    const std::string branch_start = line_start + std::string(kIndentWidth, ' ');
    std::string text = line_start + "CASE";
    for (size_t index = 0; index + 1 < operands.size(); index += 2) {
      text += fmt::format("{}WHEN {} THEN {}", branch_start, FormatArgument(operands[index]),
                          FormatArgument(operands[index + 1]));
    }
    text += fmt::format("{}ELSE {}{}END", branch_start, FormatArgument(operands.back()), line_start);
    --case_depth_;
    return text;
  }

  std::string FormatCall(const Expression& call) {
    const Function& function = GetFunction(call.detail);
    const std::string name(function.name);
    const std::span<const Expression> operands = call.operands;
    if (function.IsKeyword()) return std::string(function.name);
    if (function.IsOperator() || name.starts_with("IS ")) {
      if (operands.size() == 2) return FormatInfix(call, name);
      const std::string operand = FormatOperand(operands[0], Syntax::kOtherOperator);
      return function.IsOperator() ? name + " " + operand : operand + " " + name;
    }
    if (name == "NULLIF" || name == kLocalTimeNullIfName) {
      return fmt::format("NULLIF({}, {})", FormatNullIfOperand(operands[0]), FormatNullIfOperand(operands[1]));
    }
    if (name == "ARRAY") return fmt::format("ARRAY[{}]", FormatList(operands, ", "));
    if (name == "SUBSCRIPT" || name == "SLICE") {
      const std::string array = FormatArgument(operands[0]);
      return fmt::format("{}[{}]", operands[0].kind == kColumn ? array : "(" + array + ")",
                         FormatList(operands.subspan(1), ":"));
    }
    if (name == "extract" && FindConstantText(call, 0) != nullptr) {
      return fmt::format("EXTRACT({} FROM {})", QuoteIdentifier(*FindConstantText(call, 0)),
                         FormatArgument(operands[1]));
    }
    return fmt::format("{}({})", absl::ascii_isupper(name.front()) ? name : QuoteIdentifier(name),
                       FormatList(operands, ", "));
  }

  std::string FormatOperator(const Expression& expression) {
    const std::span<const Expression> operands = expression.operands;
    switch (expression.kind) {
      case kCast:
        return FormatCast(expression);
      case kArithmetic:
      case kDateArithmetic:
        return FormatInfix(expression, kArithmeticNames.at(expression.detail));
      case kComparison:
        return FormatInfix(expression, kComparisonNames.at(expression.detail));
      case kConcatenation:
        return FormatInfix(expression, "||");
      case kIn:
        return IsListOfScalars(expression) ? FormatIn(expression, "= ANY") : FormatListOfArrays(expression);
      case kIsNull:
        return FormatOperand(operands[0], Syntax::kOtherOperator) + " IS NULL";
      case kNot:
        return FormatNegation(operands[0]);
      case kAnd:
      case kOr:
        return FormatConditions(expression);
      case kCase:
        return FormatCase(operands);
      case kCoalesce:
        if (expression.detail == kIsSharedOperand) return FormatArgument(operands[0]);
        return fmt::format("COALESCE({})", FormatList(operands, ", "));
      case kFunction:
        return FormatCall(expression);
      case kAny:
      case kAll: {
        const Expression& test = operands[2];
        const std::string_view name =
            test.kind == kComparison ? kComparisonNames.at(test.detail) : GetFunction(test.detail).name;
        return fmt::format("{} {} {} ({})", FormatOperand(operands[0], Syntax::kQuantifier), name,
                           expression.kind == kAny ? "ANY" : "ALL", FormatArgument(operands[1]));
      }
      default:
        RejectFeature("showing an expression with a parameter or an aggregate");
    }
  }

  const Table& table_;
  ValueContext context_;
  bool is_pretty_;
  size_t case_depth_ = 0;
};

}  // namespace

std::string FormatExpression(const Expression& expression, const Table& table, const DeparseOptions& options) {
  return Deparser(table, options).FormatWithoutImplicitCast(expression);
}

bool IsSpelledAsCall(const Expression& expression) {
  if (expression.kind != kFunction) return expression.kind == kCoalesce;
  const std::string_view name = GetFunction(expression.detail).name;
  return GetSyntax(expression) == Syntax::kPrimary && name != "ARRAY" && name != "SUBSCRIPT" && name != "SLICE";
}

// Without a modifier, "character" would be read as character(1).
std::string FormatCastTarget(Type type, ObjectResolver* resolver) {
  if (type.modifier < 0 && GetScalarType(type.id) == TypeId::kChar) return IsArray(type.id) ? "bpchar[]" : "bpchar";
  return FormatTypeName(type, resolver);
}

std::string QuoteLiteral(std::string_view text) {
  std::string literal = "'";
  for (const char character : text) literal.append(character == '\'' ? 2 : 1, character);
  return literal + "'";
}

}  // namespace hexad::sql
