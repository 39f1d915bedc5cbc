// What a connection with a named credential may do, in both protocols.
#include "frontend/auth/authorizer.h"
#include "protocol/catalog/catalog.h"
#include "protocol/catalog/job_names.h"
#include "protocol/scan_format.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using enum Decision;
using protocol::EncodeRowKeyPrefix;
using protocol::ErrorCode;
using protocol::FrameType;
using protocol::TableId;
using testing::HasSubstr;
using testing::StartsWith;

// Each table is named after the permission that the credential has for it.
constexpr TableId kHiddenTable = 1;
constexpr TableId kReadableTable = 2;
constexpr TableId kWritableTable = 3;
constexpr TableId kOwnTable = 4;
constexpr TableId kForgottenTable = 5;
constexpr TableId kRestoredTable = 6;  // Readable.
constexpr TableId kLaterTable = 7;
constexpr uint64_t kRestoreId = 77;

std::string MakeRowKey(TableId table_id) {
  protocol::RowKeyBuffer buffer;
  return std::string(protocol::EncodeRowKey(table_id, std::array<uint64_t, 1>{9}, buffer));
}

class NamedCredentialTest : public FrontendTest {
 protected:
  NamedCredentialTest() {
    catalog_.AddTable({kHiddenTable, {"search/items"}});
    catalog_.AddTable({kReadableTable, {"shared/users"}});
    catalog_.AddTable({kWritableTable, {"feed/clicks"}});
    catalog_.AddTable({kOwnTable, {"ads/items"}});
    catalog_.AddTable(
        {kRestoredTable, {"shared/old"}, protocol::TableState::kImporting, kRestoreId});
    for (const absl::Status& status : {credential_.GrantTables("shared/*", Permission::kRead),
                                       credential_.GrantTables("*/clicks", Permission::kWrite),
                                       credential_.GrantTables("ads/*", Permission::kAdminister),
                                       credential_.GrantKeys("motd", Permission::kRead),
                                       credential_.GrantKeys("ads:*", Permission::kWrite)}) {
      EXPECT_TRUE(status.ok()) << status;
    }
    options_.access = MakePolicy(credential_);
    GetNode().tables = protocol::TableView(catalog_, 0);
  }

  static server::ClientAccessPolicy MakePolicy(const NamedCredential& credential) {
    return {.read_write_passwords = {"writer"},
            .named_credentials = {{std::make_shared<NamedCredential>(credential), {"secret"}}}};
  }
  void SetPolicy(const server::ClientAccessPolicy& policy) {
    GetNode().GetFrontend().SetAccessPolicy(policy);
    world_.RunFor(1ms);
  }
  TestClient& ConnectWithResp() {
    TestClient& client = Connect();
    EXPECT_EQ(client.Execute({"AUTH", "secret"}), "+OK\r\n");
    return client;
  }
  protocol::WriterToken AddJob(protocol::JobRecord job) {
    catalog_.SetVersion(catalog_.GetVersion() + 1);
    return catalog_.AddJob(std::move(job)).token;
  }

  Decision DecideFrame(std::string_view frame) const {
    return Authorizer(credential_, protocol::NameIndex(catalog_))
        .AuthorizeFrame(LoadFixed<protocol::FrameHeader>(frame.data()),
                        frame.substr(sizeof(protocol::FrameHeader)));
  }
  Decision DecideGet(const std::string& key) const { return DecideFrame(EncodeGets(1, {key})); }
  Decision DecideWrite(const std::string& key, uint64_t flags = 0) const {
    return DecideFrame(EncodeWrites(1, {{protocol::MutationType::kDelete, key}}, flags));
  }
  Decision DecideScan(const std::string& prefix, uint16_t flags = 0) const {
    const protocol::ScanItemHeader header{.flags = flags,
                                          .prefix_size = static_cast<uint16_t>(prefix.size())};
    return DecideFrame(EncodeFrame(FrameType::kScan, 1, 1, std::string(AsBytes(header)) + prefix));
  }
  Decision DecideStreamItem(const protocol::StreamItem& item) const {
    return DecideFrame(EncodeFrame(FrameType::kStream, 1, 1, EncodeStreamItem(item)));
  }
  Decision DecideCommand(const protocol::ClientCommand& command) const {
    return DecideFrame(EncodeFrame(FrameType::kChangeCatalog, 1, 0, EncodeRecord(command)));
  }

  protocol::Catalog catalog_;
  NamedCredential credential_{"ads"};
};

TEST_F(NamedCredentialTest, RawKeyNeedsThePermissionOfItsTableOrPattern) {
  const std::tuple<std::string, Decision, Decision> test_cases[] = {
      {MakeRowKey(kHiddenTable), kDeny, kDeny},
      {MakeRowKey(kReadableTable), kAllow, kDeny},
      {MakeRowKey(kWritableTable), kAllow, kAllow},
      {MakeRowKey(kOwnTable), kAllow, kAllow},
      {MakeRowKey(kForgottenTable), kDeny, kDeny},
      {MakeRowKey(kLaterTable), kRetry, kRetry},
      {"motd", kAllow, kDeny},
      {"motd2", kDeny, kDeny},
      {"ads:1", kAllow, kAllow},
      {"", kDeny, kDeny},
      {protocol::FormatCheckpointKey({kOwnTable}, 1), kAllow, kAllow},
      {protocol::FormatCheckpointKey({kWritableTable}, 1), kDeny, kDeny},
      {protocol::FormatCheckpointKey({0, "tables ads/a ads/b"}, 1), kAllow, kAllow},
      {protocol::FormatCheckpointKey({0, "tables ads/a shared/b"}, 1), kDeny, kDeny},
      {protocol::FormatCheckpointKey({}, 1), kDeny, kDeny},
  };
  for (const auto& [key, expected_for_get, expected_for_write] : test_cases) {
    SCOPED_TRACE(EscapeArgument(key));
    EXPECT_EQ(DecideGet(key), expected_for_get);
    EXPECT_EQ(DecideFrame(EncodeGets(1, {"ads:1", key, "ads:2"})), expected_for_get);
    EXPECT_EQ(DecideWrite(key), expected_for_write);
  }
}

TEST_F(NamedCredentialTest, KeyPatternReachesNoRowOrCheckpoint) {
  ASSERT_TRUE(credential_.GrantKeys("*", Permission::kWrite).ok());
  EXPECT_EQ(DecideWrite(std::string(16, '\xE4')), kAllow);
  EXPECT_EQ(DecideWrite(EncodeRowKeyPrefix(kLaterTable) + "binary key"), kAllow);
  EXPECT_EQ(DecideGet(MakeRowKey(kHiddenTable)), kDeny);
  EXPECT_EQ(DecideWrite(MakeRowKey(kLaterTable)), kRetry);
  EXPECT_EQ(DecideWrite(protocol::FormatCheckpointKey({kHiddenTable}, 1)), kDeny);
  EXPECT_EQ(DecideScan("other"), kAllow);
  for (const char* const prefix : {"", "\x80", "slotkv", "slotkv:checkpoint:job:1"}) {
    EXPECT_EQ(DecideScan(prefix), kDeny) << prefix;
  }
  ASSERT_TRUE(credential_.GrantTables("*", Permission::kRead).ok());
  EXPECT_EQ(DecideScan(""), kAllow);
}

TEST_F(NamedCredentialTest, DroppedTableKeepsItsPermissionUntilItIsForgotten) {
  catalog_.MarkTableDropping(kHiddenTable);
  EXPECT_EQ(DecideWrite(MakeRowKey(kHiddenTable), protocol::kRowFlag), kDeny);
  EXPECT_EQ(DecideWrite(MakeRowKey(kForgottenTable), protocol::kRowFlag), kAllow);
  EXPECT_EQ(DecideScan(EncodeRowKeyPrefix(kForgottenTable), protocol::ScanItemHeader::kTableFlag),
            kAllow);
}

TEST_F(NamedCredentialTest, ScanOrStreamNeedsEveryKeyOfItsPrefix) {
  const std::pair<std::string, Decision> test_cases[] = {
      {"", kDeny},
      {"ads", kDeny},
      {"ads:", kAllow},
      {"motd", kDeny},
      {EncodeRowKeyPrefix(kReadableTable), kAllow},
      {EncodeRowKeyPrefix(kReadableTable).substr(0, 5), kDeny},
      {EncodeRowKeyPrefix(kHiddenTable), kDeny},
      {EncodeRowKeyPrefix(kForgottenTable), kDeny},
      {EncodeRowKeyPrefix(kLaterTable), kRetry},
  };
  for (const auto& [prefix, expected] : test_cases) {
    SCOPED_TRACE(EscapeArgument(prefix));
    EXPECT_EQ(DecideScan(prefix), expected);
    EXPECT_EQ(DecideStreamItem({{protocol::StreamItemType::kSlotEntries}, prefix}), expected);
  }
}

TEST_F(NamedCredentialTest, StreamOfSeveralTablesNeedsEachOfThem) {
  const protocol::StreamItemHeader header{protocol::StreamItemType::kSlotEntries,
                                          protocol::StreamItemHeader::kTableListFlag};
  const std::string prefixes = EncodeRowKeyPrefix(kReadableTable) + EncodeRowKeyPrefix(kOwnTable);
  const protocol::StreamItem item{header, prefixes};
  EXPECT_EQ(DecideStreamItem(item), kAllow);
  EXPECT_TRUE(item.SelectsKey(MakeRowKey(kOwnTable)));
  EXPECT_FALSE(item.SelectsKey(MakeRowKey(kHiddenTable)));
  EXPECT_EQ(DecideStreamItem({header, prefixes + EncodeRowKeyPrefix(kHiddenTable)}), kDeny);
}

TEST_F(NamedCredentialTest, CutNeedsItsOwnPermission) {
  using enum protocol::StreamItemType;
  for (const Decision expected : {kDeny, kAllow}) {
    for (const protocol::StreamItemType type : {kHoldWrites, kReleaseWrites, kEndCut}) {
      EXPECT_EQ(DecideStreamItem({{type}}), expected);
    }
    credential_.GrantCuts();
  }
}

TEST_F(NamedCredentialTest, CatalogCommandNeedsToAdministerEachOfItsTables) {
  const protocol::WriterToken own_restore = AddJob({.name = "tables ads/items", .input_id = 1});
  for (const auto& [table_id, expected] : {std::pair{kOwnTable, kAllow}, {kWritableTable, kDeny}}) {
    const protocol::TableDefinition definition = catalog_.FindTable(table_id)->definition;
    const std::string restore_name = "tables ads/a " + definition.name;
    const protocol::WriterToken restore = AddJob({.name = restore_name, .input_id = 2});
    const protocol::ClientCommand commands[] = {
        protocol::CreateTable{definition},
        protocol::CreateVersion{definition},
        protocol::DropTable{table_id},
        protocol::DropVersion{{table_id}},
        protocol::ForgetTable{table_id},
        protocol::Publish{{{kOwnTable}, {table_id}}},
        protocol::BeginJob{definition, "tables ads/a"},
        protocol::BeginJob{.name = restore_name},
        protocol::AddTables{own_restore, {{definition}}},
        protocol::AddTables{restore},
        protocol::FinishJob{restore},
        protocol::FinishImport{{AddJob({.table_id = table_id})}},
        protocol::FinishJob{AddJob({.table_id = table_id, .name = "tables ads/a"})},
    };
    for (const protocol::ClientCommand& command : commands) {
      EXPECT_EQ(DecideCommand(command), expected) << "command " << &command - commands;
    }
  }
  EXPECT_EQ(DecideCommand(protocol::DropTable{kLaterTable}), kRetry);
  EXPECT_EQ(DecideCommand(protocol::FinishJob{catalog_.GetVersion() + 1}), kRetry);
  EXPECT_EQ(DecideCommand(protocol::BeginJob{}), kDeny);
  EXPECT_EQ(DecideCommand(protocol::AddTables{own_restore, {}, /*min_last_table_id=*/99}), kDeny);
  const protocol::WriterToken token = AddJob({.name = "tables ads/a", .input_id = kRestoreId});
  // JobIsolationTest shows that it cannot affect the other table of that restore ID.
  EXPECT_EQ(DecideCommand(protocol::FinishJob{token}), kAllow);
}

TEST_F(NamedCredentialTest, CatalogReplyOmitsOtherTablesAndJobs) {
  protocol::CatalogReply reply{
      .jobs = {{1, kOwnTable},
               {2, kReadableTable, "job", 9},
               {3, 0, "tables ads/a"},
               {4, 0, "tables b"},
               {7, kHiddenTable}},
      .ended_jobs = {{5, kOwnTable, 1, 2, 7}, {6, kHiddenTable, 1, 2, 8, true}}};
  for (const auto& [table_id, table] : catalog_.GetTables()) reply.tables.push_back(table);
  const Authorizer authorizer(credential_, GetNode().tables.GetNames());
  protocol::CatalogReply reply_for_names = reply;
  EXPECT_EQ(authorizer.FilterCatalogReply(protocol::CatalogQuery{.published_name_hashes = {1}},
                                          reply_for_names),
            kAllow);
  EXPECT_EQ(reply_for_names.tables.size(), 4);
  reply.receipts.trailer = {{5, 1}, {6, 2}};
  EXPECT_EQ(authorizer.FilterCatalogReply(protocol::CatalogQuery{}, reply), kAllow);
  ASSERT_EQ(reply.tables.size(), 4);
  EXPECT_EQ(reply.tables.front().id, kReadableTable);
  EXPECT_EQ(reply.tables.back().restore_id, 0);
  EXPECT_EQ(reply.jobs, (std::vector<protocol::JobRecord>{
                            {1, kOwnTable}, {0, kReadableTable}, {3, 0, "tables ads/a"}}));
  EXPECT_EQ(reply.ended_jobs,
            (std::vector<protocol::EndedJob>{{5, kOwnTable, 1, 2, 7}, {6, 0, 0, 0, 8, true}}));
  EXPECT_EQ(reply.receipts.trailer, (std::vector<protocol::ImportReceipt>{{5, 1}}));
}

TEST_F(NamedCredentialTest, OnlyAnAdministratorOfATableSeesItsInputs) {
  const Authorizer authorizer(credential_, GetNode().tables.GetNames());
  for (const protocol::TableId table_id : {kOwnTable, kReadableTable}) {
    protocol::CatalogReply reply;
    reply.inputs.trailer = {{.token = 1, .table_id = table_id}};
    authorizer.FilterCatalogReply(
        protocol::CatalogQuery{.name = catalog_.FindTable(table_id)->definition.name}, reply);
    EXPECT_EQ(reply.inputs.trailer.value().size(), table_id == kOwnTable ? 1 : 0);
  }
}

TEST_F(NamedCredentialTest, NodeWithoutTheCatalogPermitsNoRow) {
  GetNode().tables = {};
  EXPECT_THAT(ConnectWithResp().Execute({"GET", MakeRowKey(kHiddenTable)}),
              StartsWith("-TRYAGAIN"));
}

TEST_F(NamedCredentialTest, OnlyAKeyThatMayBecomeARowIsRestricted) {
  ASSERT_TRUE(credential_.GrantKeys("*", Permission::kWrite).ok());
  const std::string key = MakeRowKey(protocol::kMaxTableId);
  EXPECT_EQ(DecideFrame(EncodeGets(1, {"motd", key, MakeRowKey(kOwnTable)})), kAllowUnlessRow);
  EXPECT_EQ(DecideFrame(EncodeGets(1, {key, MakeRowKey(kHiddenTable)})), kDeny);
  EXPECT_EQ(DecideWrite(MakeRowKey(kForgottenTable)), kAllow);
  ASSERT_TRUE(credential_.GrantTables("*", Permission::kRead).ok());
  EXPECT_EQ(DecideGet(key), kAllow);
  EXPECT_EQ(DecideWrite(key), kAllowUnlessRow);
}

TEST_F(NamedCredentialTest, RefusedFrameHasNoEffect) {
  TestClient& client = Connect();
  const auto put = protocol::MutationType::kPut;
  client.Send(EncodeFrame(FrameType::kHello, 1, 0, "secret") +
              EncodeWrites(2, {{put, "ads:1", "v"}, {put, MakeRowKey(kReadableTable), "v"}}) +
              EncodeGets(3, {MakeRowKey(kLaterTable)}) + EncodeGets(4, {"ads:1"}));
  EXPECT_EQ(client.ReadFrame().header.type, FrameType::kHelloReply);
  for (const ErrorCode expected : {ErrorCode::kPermissionDenied, ErrorCode::kOverloaded}) {
    const Frame refusal = client.ReadFrame();
    EXPECT_EQ(refusal.header.type, FrameType::kError);
    EXPECT_EQ(refusal.body.front(), static_cast<char>(expected));
  }
  EXPECT_EQ(client.ReadResults(4, 1).at(0).status, protocol::KeyStatus::kNotFound);
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

TEST_F(NamedCredentialTest, TableCheckConfirmsNoGuessOfAHiddenName) {
  const auto encode_get = [](uint32_t tag, TableId table_id) {
    std::string body;
    AppendFixed(body, uint32_t{1});
    AppendFixed(body, protocol::TableCheck{table_id, /*checksum=*/1});
    body += EncodeGets(0, {"motd"}).substr(sizeof(protocol::FrameHeader));
    std::string frame = EncodeFrame(FrameType::kGet, tag, 1, body);
    frame[offsetof(protocol::FrameHeader, flags)] =
        static_cast<char>(protocol::GetTableChecksFlag(FrameType::kGet));
    return frame;
  };
  TestClient& client = Connect();
  client.Send(EncodeFrame(FrameType::kHello, 1, 0, "secret") + encode_get(2, kReadableTable) +
              encode_get(3, kLaterTable) + encode_get(4, kHiddenTable));
  EXPECT_EQ(client.ReadFrame().header.type, FrameType::kHelloReply);
  for (const ErrorCode expected : {ErrorCode::kOtherTable, ErrorCode::kOverloaded}) {
    const Frame refusal = client.ReadFrame();
    EXPECT_EQ(refusal.header.type, FrameType::kError);
    EXPECT_EQ(refusal.body.front(), static_cast<char>(expected));
  }
  EXPECT_EQ(client.ReadResults(4, 1).at(0).status, protocol::KeyStatus::kNotFound);
}

TEST_F(NamedCredentialTest, CredentialWithoutPatternsRunsNoCommandThatReadsOrWrites) {
  SetPolicy(MakePolicy(NamedCredential("empty")));
  TestClient& client = ConnectWithResp();
  const auto expect_denial = [&](const CommandSpec& spec, std::vector<std::string> arguments) {
    if (spec.access < CommandSpec::Access::kRead || spec.name == "dbsize") return;
    arguments.resize(std::abs(spec.arity), "1");
    EXPECT_THAT(client.Execute(arguments), StartsWith("-NOPERM")) << spec.name;
  };
  const std::string table = client.Execute({"COMMAND"});
  ASSERT_THAT(table, HasSubstr("slotkv|hotkeys"));
  protocol::RespReplyParser parser;
  parser.Parse(table);
  for (const protocol::RespValue& value : parser.GetValues()) {
    const CommandSpec* const spec = FindCommand(value.text);
    if (spec == nullptr) continue;
    const std::string name(spec->name);
    expect_denial(*spec, {name});
    for (const CommandSpec& subcommand : spec->subcommands) {
      expect_denial(subcommand, {name, std::string(subcommand.name.substr(name.size() + 1))});
    }
  }
}

TEST_F(NamedCredentialTest, RespCommandNeedsEachOfItsKeys) {
  TestClient& client = ConnectWithResp();
  EXPECT_EQ(client.Execute({"MSET", "ads:{a}1", "v", "ads:{a}2", "v"}), "+OK\r\n");
  EXPECT_THAT(client.Execute({"MSET", "ads:{a}1", "w", "{a}", "w"}), StartsWith("-NOPERM"));
  EXPECT_THAT(client.Execute({"MGET", "motd", MakeRowKey(kHiddenTable)}), StartsWith("-NOPERM"));
  EXPECT_THAT(client.Execute({"SCAN", "0", "MATCH", "ads:*", "MATCH", "*"}), StartsWith("-NOPERM"));
  EXPECT_THAT(client.Execute({"SLOTKV", "GETROWS", "ads/items@1", "9"}),
              HasSubstr("no such table"));
  client.Send(EncodeCommand({"GET", "motd"}) + EncodeCommand({"GET", "other"}) + "GET other\r\n" +
              EncodeCommand({"GET", "ads:{a}1"}));
  for (const char* const expected : {"$-1", "-NOPERM", "-NOPERM", "$1\r\nv"}) {
    EXPECT_THAT(client.ReadReply(), StartsWith(expected));
  }
}

TEST_F(NamedCredentialTest, UserNameMustBeThatOfTheCredential) {
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute({"AUTH", "read-write", "secret"}), StartsWith("-WRONGPASS"));
  EXPECT_THAT(client.Execute({"AUTH", "ads", "writer"}), StartsWith("-WRONGPASS"));
  EXPECT_EQ(client.Execute({"AUTH", "ads", "secret"}), "+OK\r\n");
  EXPECT_THAT(client.Execute({"CLIENT", "INFO"}), HasSubstr("user=ads"));
  EXPECT_EQ(client.Execute({"AUTH", "writer"}), "+OK\r\n");
  EXPECT_EQ(client.Execute({"GET", "other"}), "$-1\r\n");
}

TEST_F(NamedCredentialTest, OpenConnectionFollowsEachReload) {
  TestClient& client = ConnectWithResp();
  NamedCredential changed_credential("ads");
  ASSERT_TRUE(changed_credential.GrantKeys("other", Permission::kRead).ok());
  SetPolicy(MakePolicy(changed_credential));
  EXPECT_THAT(client.Execute({"GET", "ads:1"}), StartsWith("-NOPERM"));
  EXPECT_EQ(client.Execute({"GET", "other"}), "$-1\r\n");
  SetPolicy({{"writer"}});
  client.Send(EncodeCommand({"GET", "ads:1"}));
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_FALSE(client.HasInput());
}

TEST(RestoreNameTest, NamesThatDoNotFitStandForAllTables) {
  const std::string name(protocol::kMaxTableNameBytes, 'a');
  for (const auto& [name_count, expected_count] : {std::pair{3, 3}, {4, 0}}) {
    const std::vector<std::string_view> names(name_count, name);
    EXPECT_EQ(protocol::ParseRestoreName(protocol::FormatRestoreName(names)).size(),
              expected_count);
  }
}

}  // namespace
}  // namespace slotkv::frontend
