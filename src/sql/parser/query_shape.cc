#include "sql/parser/query_shape.h"

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

constexpr char kNumberPlaceholder = '\x01';
constexpr char kStringPlaceholder = '\x02';

bool IsWordStart(char character) {
  return absl::ascii_isalpha(character) || character == '_' || (character & 0x80) != 0;
}
bool IsWordPart(char character) { return IsWordStart(character) || absl::ascii_isdigit(character); }

// Bounds the parse tree's depth, up to a constant factor. Any word or operator may add a level, up to the next
// separator of a flat list (a comma, AND, OR, WHEN), and a bracketed group adds its own depth to the item that contains
// it. The nodes of the lists themselves are not counted: between two groups there is at most one statement, clause, OR
// and AND. An operator's second character and the word after it are not counted, so one level has at most three tokens.
// Neither are a name's first dot and sibling groups, which form only flat lists, as in a.b[1][2].
class DepthEstimator {
 public:
  void AddOperator() {
    ++groups_.back().item_depth;
    UpdateDepth();
  }

  void AddWord(absl::string_view word, bool follows_operator) {
    const auto is_keyword = [word](absl::string_view keyword) {
      return word.size() == keyword.size() && absl::EqualsIgnoreCase(word, keyword);
    };
    const bool follows_begin = std::exchange(is_last_word_begin_, is_keyword("begin"));
    Group& group = groups_.back();
    if (is_keyword("set")) group.has_assignments = true;
    if (is_keyword("where") || is_keyword("returning")) group.has_assignments = false;
    if (is_keyword("and") && group.open_between_count > 0) {
      --group.open_between_count;
    } else if (is_keyword("and") || is_keyword("or") || is_keyword("when")) {
      EndItem();
    } else if (is_keyword("case")) {
      OpenGroup(/*is_case=*/true);
    } else if (is_keyword("end") && group.is_case) {
      PopGroup();
    } else {
      group.open_between_count += is_keyword("between") ? 1 : 0;
      // These chains nest across separators. BEGIN ATOMIC starts a list of statements.
      if (is_keyword("union") || is_keyword("intersect") || is_keyword("except") || is_keyword("join") ||
          (follows_begin && is_keyword("atomic"))) {
        ++chain_depth_;
      }
      follows_operator ? UpdateDepth() : AddOperator();
    }
  }

  void EndItem() {
    Group& group = groups_.back();
    group.max_depth = std::max(group.max_depth, group.item_depth + group.nested_depth);
    group.item_depth = group.nested_depth = 0;
  }

  void EndStatement() {
    EndItem();
    groups_.back().has_assignments = false;
  }

  void AddComma() {
    EndItem();
    groups_.back().has_comma = true;
  }

  void OpenGroup(bool is_case, bool starts_item = false) {
    groups_.push_back({.outer_depth = groups_.back().outer_depth + groups_.back().item_depth + 1,
                       .is_case = is_case,
                       .starts_item = starts_item && groups_.back().has_assignments});
    UpdateDepth();
  }

  // Returns true if the group starts an item of a SET list and is itself a list, as in SET a = 1, (b, c) = (2, 3).
  bool CloseBracket() {
    while (groups_.back().is_case) PopGroup();
    const bool is_row = groups_.back().starts_item && groups_.back().has_comma;
    if (groups_.size() > 1) PopGroup();
    return is_row;
  }

  [[nodiscard]] size_t GetMaxDepth() const { return max_depth_ + chain_depth_; }

 private:
  struct Group {
    size_t outer_depth = 0;
    size_t item_depth = 0;
    // The deepest closed group in the current item.
    size_t nested_depth = 0;
    // The deepest finished item.
    size_t max_depth = 0;
    size_t open_between_count = 0;
    bool is_case = false;
    bool starts_item = false;
    bool has_comma = false;
    // Between SET and the next WHERE or RETURNING.
    bool has_assignments = false;
  };

  void PopGroup() {
    EndItem();
    const size_t depth = groups_.back().max_depth + 1;
    groups_.pop_back();
    groups_.back().nested_depth = std::max(groups_.back().nested_depth, depth);
  }

  void UpdateDepth() {
    const Group& group = groups_.back();
    max_depth_ = std::max(max_depth_, group.outer_depth + group.item_depth + group.nested_depth);
    if (GetMaxDepth() > kMaxQueryDepth) ThrowNestingTooDeep();
  }

  absl::InlinedVector<Group, 8> groups_{1};
  size_t max_depth_ = 0;
  size_t chain_depth_ = 0;
  bool is_last_word_begin_ = false;
};

// Agrees with PostgreSQL's lexer on where strings, quoted names and comments end.
class ShapeScanner {
 public:
  explicit ShapeScanner(std::string_view text) : text_(text) {}

  QueryShape ScanQuery() {
    size_t token_count = 0;
    bool is_name_qualified = false;
    while (offset_ < text_.size()) {
      if (SkipSpaceOrComment()) continue;
      follows_operator_ = std::exchange(is_operator_, false);
      const Token token = ScanToken();
      // The grammar keeps every prefix of a setting's dotted name, which takes quadratic memory.
      if (token == Token::kDot && is_name_qualified) depth_.AddOperator();
      is_name_qualified = token == Token::kDot || previous_ == Token::kDot;
      previous_ = token;
      if (++token_count > kMaxQueryTokens) {
        throw Error(sql_state::kProgramLimitExceeded, "query exceeds the limit of {} tokens", kMaxQueryTokens);
      }
    }
    if (token_count * depth_.GetMaxDepth() > kMaxQueryComplexity) {
      throw Error(sql_state::kStatementTooComplex,
                  "query has {} tokens and {} nesting levels, whose product exceeds the limit of {}", token_count,
                  depth_.GetMaxDepth(), kMaxQueryComplexity);
    }
    if (!is_shareable_) return {};
    shape_.key += text_.substr(copied_offset_);
    return std::move(shape_);
  }

 private:
  enum class Token { kOther, kDot, kMinusOrBracket, kCommaOrSet, kEndOfRow, kString, kEscapeString };

  [[nodiscard]] char Peek(size_t distance = 0) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }

  template <typename Predicate>
  void SkipWhile(Predicate predicate) {
    while (offset_ < text_.size() && predicate(text_[offset_])) ++offset_;
  }

  bool SkipSpaceOrComment() {
    if (absl::ascii_isspace(Peek())) {
      ++offset_;
      return true;
    }
    if (Peek() == '-' && Peek(1) == '-') {
      SkipWhile([](char character) { return character != '\n' && character != '\r'; });
    } else if (Peek() == '/' && Peek(1) == '*') {
      int level = 0;
      do {
        const int change = Peek() == '/' && Peek(1) == '*' ? 1 : Peek() == '*' && Peek(1) == '/' ? -1 : 0;
        level += change;
        offset_ += change == 0 ? 1 : 2;
      } while (level > 0 && offset_ < text_.size());
    } else {
      return false;
    }
    // The sign of a shared number is read from the text before it.
    if (previous_ == Token::kMinusOrBracket) is_shareable_ = false;
    return true;
  }

  Token ScanToken() {
    const char character = Peek();
    if (character == '\'') return ScanString(previous_ == Token::kEscapeString);
    if (IsWordStart(character)) return ScanWord();
    if (absl::ascii_isdigit(character) || (character == '.' && absl::ascii_isdigit(Peek(1)))) {
      ScanNumber();
    } else if (character == '$') {
      ScanParameterOrDollarString();
    } else if (character == '"') {
      SkipQuoted('"', /*has_backslash_escapes=*/false);
      if (!follows_operator_ && previous_ != Token::kDot) depth_.AddOperator();
    } else {
      return ScanPunctuation();
    }
    return Token::kOther;
  }

  Token ScanPunctuation() {
    const char character = text_[offset_++];
    // The grammar repeats the right side of SET (a, b) = ... for each column, so nesting that doubles the tree's size.
    RejectFeatureIf(character == '=' && previous_ == Token::kEndOfRow, "a row constructor");
    if (character == ',') {
      depth_.AddComma();
      return Token::kCommaOrSet;
    }
    if (character == ';') {
      depth_.EndStatement();
    } else if (character == '(' || character == '[') {
      depth_.OpenGroup(/*is_case=*/false, /*starts_item=*/character == '(' && previous_ == Token::kCommaOrSet);
    } else if (character == ')' || character == ']') {
      if (depth_.CloseBracket()) return Token::kEndOfRow;
    } else if (character != '.') {
      is_operator_ = true;
      depth_.AddOperator();
      // Such as ||, ::, <= and <>. A sign is an operator of its own.
      if (Peek() == '|' || Peek() == ':' || Peek() == '=' || Peek() == '>') ++offset_;
    }
    if (absl::ascii_iscntrl(character) || character == '&') is_shareable_ = false;
    if (character == '.') return Token::kDot;
    return character == '-' || character == '(' ? Token::kMinusOrBracket : Token::kOther;
  }

  Token ScanWord() {
    const size_t start = offset_;
    SkipWhile([](char character) { return IsWordPart(character) || character == '$'; });
    const absl::string_view word(text_.data() + start, offset_ - start);
    if (Peek() == '\'') {
      is_shareable_ = false;
      if (word == "e" || word == "E") return ScanString(/*has_backslash_escapes=*/true);
    }
    if (previous_ != Token::kDot) depth_.AddWord(word, follows_operator_);
    return absl::EqualsIgnoreCase(word, "set") ? Token::kCommaOrSet : Token::kOther;
  }

  // A string that follows another continues it, with the same escapes.
  Token ScanString(bool has_backslash_escapes) {
    const size_t start = offset_;
    if (!SkipQuoted('\'', has_backslash_escapes) || previous_ == Token::kString) is_shareable_ = false;
    AddLiteral(start, kStringPlaceholder);
    return has_backslash_escapes ? Token::kEscapeString : Token::kString;
  }

  // Returns false if the closing quote is missing.
  bool SkipQuoted(char quote, bool has_backslash_escapes) {
    for (++offset_; offset_ < text_.size(); ++offset_) {
      if (has_backslash_escapes && Peek() == '\\') {
        ++offset_;
      } else if (Peek() == quote) {
        ++offset_;
        if (Peek() != quote) return true;
      }
    }
    offset_ = text_.size();
    return false;
  }

  void ScanNumber() {
    const size_t start = offset_;
    SkipWhile(absl::ascii_isdigit);
    if (Peek() == '.') ++offset_;
    SkipWhile(absl::ascii_isdigit);
    const size_t sign_size = Peek(1) == '+' || Peek(1) == '-' ? 1 : 0;
    if ((Peek() == 'e' || Peek() == 'E') && absl::ascii_isdigit(Peek(1 + sign_size))) {
      offset_ += 1 + sign_size;
      SkipWhile(absl::ascii_isdigit);
    }
    // In "SELECT.5" the number is separate only because of its first character.
    if (start > 0 && IsWordPart(text_[start - 1])) is_shareable_ = false;
    AddLiteral(start, kNumberPlaceholder);
  }

  void ScanParameterOrDollarString() {
    const size_t start = offset_++;
    if (absl::ascii_isdigit(Peek())) {
      SkipWhile(absl::ascii_isdigit);
      return;
    }
    is_shareable_ = false;
    SkipWhile(IsWordPart);
    if (Peek() != '$') return;
    const std::string_view delimiter = text_.substr(start, ++offset_ - start);
    const size_t end = text_.find(delimiter, offset_);
    offset_ = end == std::string_view::npos ? text_.size() : end + delimiter.size();
  }

  void AddLiteral(size_t start, char placeholder) {
    if (!is_shareable_) return;
    shape_.key += text_.substr(copied_offset_, start - copied_offset_);
    shape_.key += placeholder;
    shape_.literals.push_back({static_cast<uint32_t>(start), static_cast<uint32_t>(offset_ - start)});
    copied_offset_ = offset_;
  }

  std::string_view text_;
  size_t offset_ = 0;
  // The text before this offset is in `shape_.key`.
  size_t copied_offset_ = 0;
  Token previous_ = Token::kOther;
  // Whether the current and the previous token are operators that `depth_` has counted.
  bool is_operator_ = false;
  bool follows_operator_ = false;
  bool is_shareable_ = true;
  QueryShape shape_;
  DepthEstimator depth_;
};

}  // namespace

void ThrowNestingTooDeep() {
  throw Error(sql_state::kStatementTooComplex, "statement nesting exceeds the limit of {} levels", kMaxQueryDepth);
}

QueryShape ComputeQueryShape(std::string_view text) {
  if (text.size() > kMaxQueryBytes) {
    throw Error(sql_state::kProgramLimitExceeded, "query of {} bytes exceeds the limit of {} bytes", text.size(),
                kMaxQueryBytes);
  }
  return ShapeScanner(text).ScanQuery();
}

}  // namespace hexad::sql
