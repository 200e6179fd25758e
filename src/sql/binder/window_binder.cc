// The part of QueryBinder for calls with OVER.
#include <algorithm>

#include "sql/binder/query_binder.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

// The bits of WindowDef::frame_options, which libpg_query does not export.
enum FrameOption : int32_t {
  kNonDefault = 0x1,
  kRows = 0x4,
  kGroups = 0x8,
  kStartAtCurrentRow = 0x200,
  kStartPreceding = 0x800,
  kStartFollowing = 0x2000,
  // The bit for a frame's end is twice that for its start.
  kEndShift = 1,
  kExclusions = 0x38000,
};

FrameBound::Kind GetBoundKind(int32_t options) {
  using enum FrameBound::Kind;
  if ((options & kStartAtCurrentRow) != 0) return kCurrentRow;
  return (options & kStartPreceding) != 0 ? kPreceding : (options & kStartFollowing) != 0 ? kFollowing : kUnbounded;
}

size_t FindWindow(ast::List windows, std::string_view name) {
  const auto window =
      std::ranges::find_if(windows, [name](const ast::Node* node) { return node->window_def->name == name; });
  if (window == windows.end()) throw Error(sql_state::kUndefinedObject, R"(window "{}" does not exist)", name);
  return window - windows.begin();
}

bool AreBoundsEqual(const FrameBound& left, const FrameBound& right) {
  return left.kind == right.kind && (!left.offset || AreExpressionsEqual(*left.offset, *right.offset));
}

bool AreCallsEqual(const WindowCall& left, const WindowCall& right) {
  return AreAggregatesEqual(left.function, right.function) && HaveSameKeys(left, right) &&
         left.is_frame_in_rows == right.is_frame_in_rows && AreBoundsEqual(left.start, right.start) &&
         AreBoundsEqual(left.end, right.end);
}

}  // namespace

bool HaveSameKeys(const WindowCall& left, const WindowCall& right) {
  return std::ranges::equal(left.partition_keys, right.partition_keys, AreExpressionsEqual) &&
         std::ranges::equal(left.order, right.order, AreSortKeysEqual);
}

Expression QueryBinder::BindWindowCall(std::string_view name, const ast::FunctionCall& call) {
  Scope& scope = GetScope();
  if (!scope.rules.allows_windows) throw Error(kWindowingError, "window function {} is not allowed here", name);
  RejectFeatureIf(call.agg_distinct != 0 || call.n_agg_order > 0,
                  "DISTINCT or ORDER BY in a window function's arguments");
  const ClauseRules rules = std::exchange(scope.rules, {scope.rules.aggregates});
  std::vector<Expression> arguments = binder_.BindList(HEXAD_AST_LIST(call, args));
  WindowCall window{.function = {.filter = binder_.BindCondition(call.agg_filter, "FILTER")}};
  window.function.call = binder_.MakeCall(name, std::move(arguments));
  const Function& function = GetFunction(window.function.call.detail);
  if (function.aggregate == nullptr && !function.is_window_function) {
    throw Error(sql_state::kWrongObjectType,
                "OVER specified, but {} is not a window function nor an aggregate function", name);
  }
  RejectFeatureIf(function.is_window_function && window.function.filter,
                  "FILTER for a function that is not an aggregate");
  const bool is_named = IsPresent(call.over->name);
  const size_t position = is_named ? FindWindow(windows_, call.over->name) : windows_.size();
  const PgQuery__WindowDef& definition = is_named ? *windows_[position]->window_def : *call.over;
  BindWindowKeys(definition, position, window);
  scope.rules = {};
  BindFrame(definition, window);
  scope.rules = rules;

  std::vector<WindowCall>& windows = scope.query->windows;
  auto entry =
      std::ranges::find_if(windows, [&window](const WindowCall& other) { return AreCallsEqual(window, other); });
  if (entry == windows.end()) {
    CountRelation();
    window.slot = binder_.AllocateSlot(window.function.call.type.id);
    entry = windows.insert(entry, std::move(window));
  }
  return MakeExpression(ExpressionKind::kComputedColumn, entry->function.call.type, entry->slot);
}

// A window can extend one of the first `visible_window_count` of the WINDOW clause.
void QueryBinder::BindWindowKeys(const PgQuery__WindowDef& window, size_t visible_window_count, WindowCall& call) {
  stack_guard_.CheckDepth();
  if (IsPresent(window.refname)) {
    const size_t position = FindWindow(windows_.first(visible_window_count), window.refname);
    const PgQuery__WindowDef& base = *windows_[position]->window_def;
    BindWindowKeys(base, position, call);
    if (window.n_partition_clause > 0 || (window.n_order_clause > 0 && !call.order.empty()) ||
        (base.frame_options & kNonDefault) != 0) {
      throw Error(kWindowingError, R"(cannot override the PARTITION BY, ORDER BY or frame of window "{}")",
                  window.refname);
    }
  }
  if (call.partition_keys.size() + call.order.size() + window.n_partition_clause + window.n_order_clause >
      kMaxResultColumns) {
    throw Error(sql_state::kTooManyColumns, "PARTITION BY and ORDER BY of a window can have at most {} entries",
                kMaxResultColumns);
  }
  for (const ast::Node* node : HEXAD_AST_LIST(window, order_clause)) {
    call.order.push_back(binder_.MakeSortKey(binder_.BindExpression(*node->sort_by->node), *node->sort_by));
  }
  for (const ast::Node* node : HEXAD_AST_LIST(window, partition_clause)) {
    CheckComparable(call.partition_keys.emplace_back(binder_.ResolveUnknown(binder_.BindExpression(*node))).type);
  }
}

void QueryBinder::BindFrame(const PgQuery__WindowDef& window, WindowCall& call) {
  const int32_t options = window.frame_options;
  call.is_frame_in_rows = (options & kRows) != 0;
  RejectFeatureIf((options & kExclusions) != 0, "EXCLUDE in a window frame");
  RejectFeatureIf((options & kGroups) != 0, "a GROUPS frame");
  RejectFeatureIf(!call.is_frame_in_rows && (window.start_offset != nullptr || window.end_offset != nullptr),
                  "a RANGE frame with an offset");
  call.start = {GetBoundKind(options), binder_.BindRowCount(window.start_offset, "ROWS")};
  call.end = {GetBoundKind(options >> kEndShift), binder_.BindRowCount(window.end_offset, "ROWS")};
}

}  // namespace hexad::sql
