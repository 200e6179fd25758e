#include "sql/parser/parser.h"

#include <pg_query.h>

#include <algorithm>
#include <memory_resource>

#include "absl/cleanup/cleanup.h"
#include "absl/functional/function_ref.h"
#include "runtime/check.h"
#include "runtime/stack_switch.h"
#include "sql/parser/redaction.h"

namespace hexad::sql {

struct ParseTree {
  std::pmr::monotonic_buffer_resource arena;
  size_t size_bytes = 0;
  std::vector<const ast::Node*> statements;
  // One for each statement, as ParsedStatement::HasSubquery.
  std::vector<bool> subquery_flags;
  // The query that was parsed, to which locations refer. Empty unless the tree is shared.
  std::string text;
  std::vector<LiteralRange> literals;
};

namespace {

// A bulk INSERT repeats its shape, so a tree somewhat larger than the cache is kept as its only entry.
constexpr size_t kMaxTreeToCacheRatio = 16;

// libpg_query and protobuf-c recurse without a check, and use about 1 KiB for each nested message. One level that
// ComputeQueryShape counts is up to 14 messages, so kMaxQueryDepth levels take about a tenth of this stack.
constexpr size_t kParserStackBytes = size_t{64} << 20;

std::shared_ptr<ParseTree> ParseText(const std::string& text) {
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text.c_str());
  const absl::Cleanup free_result = [&result] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr) {
    const std::string_view message = result.error->message;
    // The library does not return the SQLSTATE.
    const char* code = sql_state::kSyntaxError;
    if (message.starts_with("invalid byte sequence")) code = sql_state::kCharacterNotInRepertoire;
    // An E'' string is checked by the scanner. The parser gives the same message, as a syntax error, for U&''.
    if (message == "invalid Unicode escape" && std::string_view(result.error->filename).ends_with("scan.l"))
      code = sql_state::kInvalidEscapeSequence;
    if (message.find("not supported") != std::string_view::npos) code = sql_state::kFeatureNotSupported;
    Error error(code, "{}", message);
    error.position = result.error->cursorpos;
    throw std::move(error);
  }

  auto tree = std::make_shared<ParseTree>();
  ProtobufCAllocator allocator{
      .alloc =
          [](void* data, size_t size) {
            auto* target = static_cast<ParseTree*>(data);
            target->size_bytes += size;
            return target->arena.allocate(size, alignof(void*));
          },
      .free = [](void*, void*) {},
      .allocator_data = tree.get(),
  };
  const PgQuery__ParseResult* message = pg_query__parse_result__unpack(
      &allocator, result.parse_tree.len, reinterpret_cast<const uint8_t*>(result.parse_tree.data));
  HEXAD_CHECK(message != nullptr, "libpg_query cannot unpack its own output");
  for (size_t index = 0; index < message->n_stmts; ++index) tree->statements.push_back(message->stmts[index]->stmt);
  return tree;
}

// The planners of these statements read their constants through ParsedStatement::GetLiteral.
bool IsShareable(const ast::Node* statement) {
  switch (statement->node_case) {
    case HEXAD_AST_KIND(SELECT_STMT):
    case HEXAD_AST_KIND(INSERT_STMT):
    case HEXAD_AST_KIND(UPDATE_STMT):
    case HEXAD_AST_KIND(DELETE_STMT):
    case HEXAD_AST_KIND(TRANSACTION_STMT):
      return true;
    default:
      return false;
  }
}

// The index of the first literal at or after `location`.
size_t FindLiteral(const ParseTree& tree, int location) {
  return std::ranges::lower_bound(tree.literals, static_cast<uint32_t>(location), {}, &LiteralRange::offset) -
         tree.literals.begin();
}

void AppendChildMessages(const ProtobufCMessage& message, std::vector<const ProtobufCMessage*>& children) {
  const ProtobufCMessageDescriptor& descriptor = *message.descriptor;
  std::span fields(descriptor.fields, descriptor.n_fields);
  if (&descriptor == &pg_query__node__descriptor) {
    const ProtobufCFieldDescriptor* field =
        protobuf_c_message_descriptor_get_field(&descriptor, reinterpret_cast<const ast::Node&>(message).node_case);
    fields = {field, field == nullptr ? 0U : 1U};
  }
  const auto* bytes = reinterpret_cast<const char*>(&message);
  for (const ProtobufCFieldDescriptor& field : fields) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE) continue;
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      const auto* items = *reinterpret_cast<const ProtobufCMessage* const* const*>(bytes + field.offset);
      const size_t item_count = *reinterpret_cast<const size_t*>(bytes + field.quantifier_offset);
      children.insert(children.end(), items, items + item_count);
    } else if (const auto* child = *reinterpret_cast<const ProtobufCMessage* const*>(bytes + field.offset)) {
      children.push_back(child);
    }
  }
}

// Calls `visit` for each message of `statements`, except those below one for which it returns false.
void VisitMessages(std::span<const ast::Node* const> statements,
                   absl::FunctionRef<bool(const ProtobufCMessage&)> visit) {
  std::vector<const ProtobufCMessage*> pending_messages;
  pending_messages.reserve(statements.size());
  for (const ast::Node* statement : statements) pending_messages.push_back(&statement->base);
  while (!pending_messages.empty()) {
    const ProtobufCMessage& message = *pending_messages.back();
    pending_messages.pop_back();
    if (visit(message)) AppendChildMessages(message, pending_messages);
  }
}

// The operands of `message` that PostgreSQL's grammar restricts to constants, and libpg_query's does not.
ast::List ListConstantOnlyOperands(const ProtobufCMessage& message) {
  if (message.descriptor == &pg_query__type_cast__descriptor) {
    // Only the form DATE '2024-01-02' has no location.
    const auto& cast = reinterpret_cast<const PgQuery__TypeCast&>(message);
    if (cast.location < 0) return {&cast.arg, 1};
  } else if (message.descriptor == &pg_query__variable_set_stmt__descriptor) {
    return HEXAD_AST_LIST(reinterpret_cast<const ast::Set&>(message), args);
  } else if (message.descriptor == &pg_query__def_elem__descriptor) {
    const auto& option = reinterpret_cast<const ast::Option&>(message);
    if (option.arg != nullptr && option.defname == std::string_view("password")) return {&option.arg, 1};
  } else if (message.descriptor == &pg_query__func_call__descriptor) {
    const auto& call = reinterpret_cast<const ast::FunctionCall&>(message);
    if (call.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX &&
        GetBuiltinName(HEXAD_AST_LIST(call, funcname)) == "extract") {
      return {call.args, 1};
    }
  }
  return {};
}

int ConvertToPosition(std::string_view text, size_t offset) {
  const auto is_character_start = [](char byte) { return (byte & 0xc0) != 0x80; };
  return 1 + static_cast<int>(std::ranges::count_if(text.substr(0, offset), is_character_start));
}

// libpg_query extends the grammar to read the normalized queries of pg_stat_statements, such as SELECT DATE $1.
void RejectParametersForConstants(const ParseTree& tree, std::string_view text) {
  if (text.find('$') == std::string_view::npos) return;
  VisitMessages(tree.statements, [text](const ProtobufCMessage& message) {
    for (const ast::Node* operand : ListConstantOnlyOperands(message)) {
      if (operand->node_case != HEXAD_AST_KIND(PARAM_REF)) continue;
      Error error(sql_state::kSyntaxError, R"(syntax error at or near "${}")", operand->param_ref->number);
      error.position = ConvertToPosition(text, operand->param_ref->location);
      throw std::move(error);
    }
    return true;
  });
}

bool IsWriteWithSubquery(const ast::Node* statement) {
  bool has_subquery = false;
  if (statement->node_case == HEXAD_AST_KIND(SELECT_STMT)) return false;
  VisitMessages({&statement, 1}, [&has_subquery](const ProtobufCMessage& message) {
    has_subquery |= message.descriptor == &pg_query__sub_link__descriptor;
    return !has_subquery;
  });
  return has_subquery;
}

// Whether the grammar has turned each literal into exactly one constant node. It consumes some itself, such as the
// precision in CURRENT_TIMESTAMP(3), and the tree is then right for that value alone. It also makes constants from
// keywords, such as DAY, which GetLiteral would replace by the next literal.
bool HasConstantForEachLiteral(const ParseTree& tree, std::string_view text) {
  std::vector<uint32_t> constant_counts(tree.literals.size());
  bool has_keyword_constant = false;
  VisitMessages(tree.statements, [&](const ProtobufCMessage& message) {
    // BEGIN has no literals, and its modes are constants with the location of a keyword.
    if (message.descriptor == &pg_query__transaction_stmt__descriptor) return false;
    if (message.descriptor != &pg_query__a__const__descriptor) return true;
    const auto& constant = reinterpret_cast<const ast::Constant&>(message);
    if (constant.isnull != 0 || constant.val_case == PG_QUERY__A__CONST__VAL_BOOLVAL) return false;
    if (const size_t index = FindLiteral(tree, constant.location); index < tree.literals.size()) {
      ++constant_counts[index];
      has_keyword_constant |= text.find_first_not_of("-( \t\n\v\f\r", constant.location) != tree.literals[index].offset;
    }
    return false;
  });
  return !has_keyword_constant && std::ranges::all_of(constant_counts, [](uint32_t count) { return count == 1; });
}

// Returns false, and leaves `tree` unchanged, if it is not valid for other queries with the shape of `query`.
bool TryShareTree(ParseTree& tree, const ParsedQuery& query) {
  if (!std::ranges::all_of(tree.statements, IsShareable)) return false;
  tree.literals = query.literals;
  if (!HasConstantForEachLiteral(tree, query.text)) {
    tree.literals = {};
    return false;
  }
  tree.text = query.text;
  return true;
}

std::string RemoveQuotes(std::string_view token) {
  std::string text;
  token.remove_prefix(1);
  // Each pass copies up to a quote, which is either doubled or the last character.
  while (true) {
    const size_t quote = token.find('\'');
    text += token.substr(0, quote);
    if (quote + 1 == token.size()) return text;
    text += '\'';
    token.remove_prefix(quote + 2);
  }
}

}  // namespace

const std::string& ParsedStatement::GetRedactedText() const {
  if (query_->redacted_statements.empty()) query_->redacted_statements = RedactStatements(query_->text);
  return query_->redacted_statements.at(index_);
}

Literal ParsedStatement::GetLiteral(const ast::Constant& constant) const {
  if (constant.isnull != 0) return {};
  if (constant.val_case == PG_QUERY__A__CONST__VAL_BOOLVAL) {
    return {Literal::Kind::kBoolean, constant.boolval->boolval != 0 ? "true" : "false"};
  }
  const ParseTree& tree = *query_->tree;
  if (const size_t index = FindLiteral(tree, constant.location); index < tree.literals.size()) {
    const auto [offset, size] = query_->literals[index];
    const std::string_view token = GetQueryText().substr(offset, size);
    if (token.front() == '\'') return {Literal::Kind::kString, RemoveQuotes(token)};
    // The grammar folds minus signs into the constant, and gives it the location of the first.
    const auto sign_count =
        std::count(tree.text.begin() + constant.location, tree.text.begin() + tree.literals[index].offset, '-');
    return {Literal::Kind::kNumber, std::string(sign_count % 2, '-').append(token)};
  }
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return {Literal::Kind::kNumber, std::to_string(constant.ival->ival)};
    case PG_QUERY__A__CONST__VAL_FVAL:
      return {Literal::Kind::kNumber, constant.fval->fval};
    case PG_QUERY__A__CONST__VAL_SVAL:
      return {Literal::Kind::kString, constant.sval->sval};
    default:
      RejectFeature("a bit string");
  }
}

int ParsedStatement::GetPosition(int location) const {
  if (location < 0) return 0;
  size_t offset = location;
  if (const size_t index = FindLiteral(*query_->tree, location); index > 0) {
    const LiteralRange& parsed = query_->tree->literals[index - 1];
    const LiteralRange& actual = query_->literals[index - 1];
    offset = offset - (parsed.offset + parsed.size) + actual.offset + actual.size;
  }
  return ConvertToPosition(GetQueryText(), offset);
}

bool ParsedStatement::IsWholeQuery() const {
  return query_->tree->statements.size() == 1 && query_->tree->statements.front() == root_;
}

size_t ParsedStatement::GetMemoryBytes() const {
  return query_->tree->size_bytes + 2 * (query_->text.size() + query_->literals.size() * sizeof(LiteralRange));
}

bool Parser::ChargeEntry(size_t entry_bytes) {
  if (!surplus_charge_) return true;
  // An entry with a surplus is the last one before the cache is emptied.
  surplus_charge_->SetBytes(0);
  try {
    surplus_charge_->SetBytes(entry_bytes - std::min(entry_bytes, max_cache_bytes_));
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::vector<std::shared_ptr<const ParsedStatement>> Parser::ParseQuery(std::string_view text) {
  QueryShape shape = ComputeQueryShape(text);
  auto query = std::make_shared<ParsedQuery>();
  query->text = text;
  query->literals = std::move(shape.literals);

  if (const auto cached = trees_by_shape_.find(shape.key); cached != trees_by_shape_.end()) {
    query->tree = cached->second;
  } else {
    std::shared_ptr<ParseTree> tree;
    RunOnSeparateStack(kParserStackBytes, [&] { tree = ParseText(query->text); });
    RejectParametersForConstants(*tree, text);
    std::ranges::transform(tree->statements, std::back_inserter(tree->subquery_flags), IsWriteWithSubquery);
    const size_t entry_bytes = tree->size_bytes + text.size() + shape.key.size();
    if (!shape.key.empty() && entry_bytes <= max_cache_bytes_ * kMaxTreeToCacheRatio && TryShareTree(*tree, *query)) {
      if (cache_bytes_ > max_cache_bytes_) {
        trees_by_shape_.clear();
        cache_bytes_ = 0;
      }
      if (ChargeEntry(entry_bytes)) {
        cache_bytes_ += entry_bytes;
        trees_by_shape_.emplace(std::move(shape.key), tree);
      }
    }
    query->tree = std::move(tree);
  }

  std::vector<std::shared_ptr<const ParsedStatement>> statements;
  statements.reserve(query->tree->statements.size());
  for (const ast::Node* root : query->tree->statements) {
    statements.push_back(std::make_shared<ParsedStatement>(query, *root, query->tree->subquery_flags[statements.size()],
                                                           statements.size()));
  }
  return statements;
}

}  // namespace hexad::sql
