#include "server/scram.h"

#include <gtest/gtest.h>

#include "absl/strings/escaping.h"
#include "engine/error.h"

namespace hexad::server {
namespace {

// The example exchange of RFC 7677, section 3.
constexpr const char* kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr const char* kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
constexpr const char* kClientFinal =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramVerifier DeriveVerifier(std::string_view password) {
  std::string salt;
  EXPECT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  return ScramVerifier::Derive(password, salt, 4096);
}

TEST(Scram, MatchesTheRfcExample) {
  ScramExchange exchange(DeriveVerifier("pencil"), "", kServerNonce);
  EXPECT_EQ(exchange.HandleFirstMessage("SCRAM-SHA-256", kClientFirst),
            "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(exchange.HandleFinalMessage(kClientFinal), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(Scram, RefusesAWrongPasswordAndAReplay) {
  ScramExchange wrong_password(DeriveVerifier("pen"), "", kServerNonce);
  wrong_password.HandleFirstMessage("SCRAM-SHA-256", kClientFirst);
  EXPECT_EQ(wrong_password.HandleFinalMessage(kClientFinal), std::nullopt);

  ScramExchange replay(DeriveVerifier("pencil"), "", ScramExchange::GenerateNonce());
  replay.HandleFirstMessage("SCRAM-SHA-256", kClientFirst);
  EXPECT_THROW(replay.HandleFinalMessage(kClientFinal), engine::Error);
}

TEST(Scram, EnforcesChannelBinding) {
  const auto create_exchange = [] { return ScramExchange(DeriveVerifier("pencil"), "binding", kServerNonce); };
  EXPECT_THROW(create_exchange().HandleFirstMessage("SCRAM-SHA-256", "y,,n=,r=nonce"), engine::Error);
  EXPECT_THROW(create_exchange().HandleFirstMessage("SCRAM-SHA-256-PLUS", kClientFirst), engine::Error);

  ScramExchange exchange = create_exchange();
  exchange.HandleFirstMessage("SCRAM-SHA-256-PLUS", "p=tls-server-end-point,,n=user,r=rOprNGfwEbeRWgbNEkqO");
  EXPECT_THROW(exchange.HandleFinalMessage(kClientFinal), engine::Error);
}

TEST(Scram, NormalizesPasswordsWithSaslPrep) {
  EXPECT_EQ(DeriveVerifier("I\u00adX").stored_key, DeriveVerifier("IX").stored_key);
  EXPECT_EQ(DeriveVerifier("\u2168").stored_key, DeriveVerifier("IX").stored_key);
  // With a prohibited character, or invalid UTF-8, nothing is normalized.
  EXPECT_NE(DeriveVerifier("\u2168\a").stored_key, DeriveVerifier("IX\a").stored_key);
  EXPECT_NE(DeriveVerifier("\xfe").stored_key, DeriveVerifier("\xff").stored_key);
}

TEST(Scram, VerifiersRoundTripWithFreshSalts) {
  const std::string text = CreateScramVerifier("pencil");
  const std::optional<ScramVerifier> verifier = ScramVerifier::Parse(text);
  ASSERT_TRUE(verifier);
  EXPECT_EQ(verifier->server_key, ScramVerifier::Derive("pencil", verifier->salt, 4096).server_key);
  EXPECT_NE(text, CreateScramVerifier("pencil"));
  EXPECT_FALSE(ScramVerifier::Parse(text.substr(0, text.size() - 8)));
  EXPECT_EQ(ScramVerifier::CreateMock("secret", "a").salt, ScramVerifier::CreateMock("secret", "a").salt);
}

TEST(Scram, AddedPasswordHasTheSameSalt) {
  const std::string text = AddPassword(CreateScramVerifier("first"), "second");
  const ScramVerifier verifier = ScramVerifier::Parse(text).value();
  EXPECT_EQ(verifier.stored_key, ScramVerifier::Derive("first", verifier.salt, verifier.iteration_count).stored_key);
  EXPECT_EQ(verifier.further_keys.at(0).first,
            ScramVerifier::Derive("second", verifier.salt, verifier.iteration_count).stored_key);
  EXPECT_FALSE(ScramVerifier::Parse(text.substr(0, text.rfind(':'))));
}

}  // namespace
}  // namespace hexad::server
