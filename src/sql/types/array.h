// One-dimensional arrays whose first subscript is 1. A value is the row encodings of its elements, concatenated.
//
// int2vector and oidvector, the *vectors* of the system catalogs, differ in their text and in starting at subscript 0.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types.h"

namespace hexad::sql {

inline bool IsVector(TypeId type) { return type == TypeId::kInt2Vector || type == TypeId::kOidVector; }
// Includes the vectors.
bool IsArray(TypeId type);
TypeId GetElementType(TypeId array_type);
// The element type of an array, or else `type` itself.
TypeId GetScalarType(TypeId type);
std::optional<TypeId> FindArrayType(TypeId element_type);
// Throws 0A000 if `element_type` is an array type, and 42704 if it has no array type.
TypeId GetArrayType(TypeId element_type);

// Elements may be NULL. Encoding throws 54000 beyond kMaxValueBytes.
std::vector<Value> DecodeArray(TypeId array_type, const Value& array);
Value EncodeArray(TypeId array_type, std::span<const Value> elements);
void AppendArrayElement(TypeId element_type, const Value& element, std::string& array);

// These throw 0A000 for more dimensions or another first subscript.
Value ParseArray(TypeId array_type, std::string_view text, const ValueContext& context);
Value DecodeBinaryArray(TypeId array_type, std::string_view bytes, const ValueContext& context);

// The output of an array can be 250 times its stored size. Throws 54000 beyond kMaxResultRowBytes, as the next two do.
void CheckEncodedArraySize(size_t byte_count);
void AppendArrayText(TypeId array_type, const Value& array, const ValueContext& context, std::string& output);
void AppendBinaryArray(TypeId array_type, const Value& array, const ValueContext& context, std::string& output);

}  // namespace hexad::sql
