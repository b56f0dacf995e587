#include <gmock/gmock.h>

#include "base/random.h"
#include "ledger/menu_request.h"
#include "ledger/records.h"

namespace talvik {
namespace {

using testing::ElementsAre;

TEST(Menu, encode_library_target_only_if_set) {
  Menu menu{.code = {.library = "current/a.so", .parameters = "{}"}, .name = "physics"};
  const Bytes code = encode(menu.code);
  EXPECT_TRUE(std::ranges::equal(code, ByteView(encode(menu)).first(code.size())));
  for (const std::string target : {"", "v1/a.so"}) {
    menu.library_target = target;
    const Menu decoded = decode<Menu>(encode(menu)).value();
    EXPECT_EQ(encode(decoded.code), code);
    EXPECT_EQ(decoded.library_target, target);
    EXPECT_EQ(decoded.name, "physics");
  }
}

TEST(Prescales, keep_each_path_independently_with_its_fraction) {
  constexpr int kEventCount = 100'000;
  const std::vector<double> prescales{1, 10, 0, 1.25, 2.5};
  std::vector<double> counts(6);
  int both_count = 0;
  for (EventNumber event = 0; event < kEventCount; ++event) {
    const PathList kept = apply_prescales(PathList{0, 1, 2, 3, 4, 5}, prescales, 1, event);
    for (const uint16_t path : kept) ++counts[path];
    both_count += (get_path_mask(kept) & 0b11000) == 0b11000 ? 1 : 0;
    ASSERT_EQ(apply_prescales(PathList{1}, prescales, 1, event).size(),
              std::ranges::count(kept, 1));
  }
  EXPECT_THAT(counts, ElementsAre(kEventCount, testing::DoubleNear(10'000, 400), 0,
                                  testing::DoubleNear(80'000, 600),
                                  testing::DoubleNear(40'000, 700), kEventCount));
  EXPECT_NEAR(both_count, 32'000, 700);
}

TEST(Prescales, parse_each_list_notation) {
  const std::vector<MenuPath> paths =
      parse_prescales(" jet=2.5, two words = 1e3\r\nmuon=0 tau=1\n");
  std::vector<std::pair<std::string, double>> pairs;
  pairs.reserve(paths.size());
  for (const MenuPath& path : paths) pairs.emplace_back(path.name, path.prescale);
  EXPECT_EQ(pairs, (decltype(pairs){{"jet", 2.5}, {"two words", 1000}, {"muon", 0}, {"tau", 1}}));
  for (const char* text : {"", " ", "jet", "=2", "jet=", "jet=0.5", "jet=-1", "jet=nan", "jet=inf",
                           "jet=2x", "jet=2,5", "jet=2 jet=3", "jet=1e999"}) {
    EXPECT_THROW(parse_prescales(text), InputError) << text;
  }
}

TEST(Prescales, parse_longest_known_name) {
  const std::vector<std::string> names{"n", "n=2", "n>=2", "n >= 2, eta<=0.5 barrel", "=", "n=="};
  std::string text;
  for (const std::string& name : names) {
    text += name + " = 2 ";
    EXPECT_NO_THROW(check_prescale_syntax(text)) << text;
    EXPECT_NO_THROW(check_prescale_syntax(name + "=2")) << name;
    EXPECT_EQ(parse_prescales(name + "=2", names).at(0).name, name);
  }
  std::vector<std::string> parsed_names;
  for (const MenuPath& path : parse_prescales(text, names)) parsed_names.push_back(path.name);
  EXPECT_EQ(parsed_names, names);
  for (const char* invalid : {"", " ", "jet", "=2", "jet=", "n>=2=0.5", "jet=2 muon"})
    EXPECT_THROW(check_prescale_syntax(invalid), InputError) << invalid;
}

TEST(Prescales, parse_names_with_outer_separators) {
  const std::vector<std::string> names{"odd", ",odd", " odd", "odd ", "\todd\t", ",", " ", "a, "};
  std::string text;
  for (const std::string& name : names) {
    text += name + "=2 ";
    EXPECT_NO_THROW(check_prescale_syntax(name + "=2")) << name;
    EXPECT_EQ(parse_prescales(name + "=2", names).at(0).name, name);
  }
  std::vector<std::string> parsed_names;
  for (const MenuPath& path : parse_prescales(text, names)) parsed_names.push_back(path.name);
  EXPECT_EQ(parsed_names, names);
}

// One entry at 5 kHz, in which each of 50 events fires a tenth of the paths.
TEST(PathCounts, take_under_one_byte_for_each_path_of_a_large_menu) {
  Random random(1);
  std::vector<PathCount> counts(kMaxPathCount);
  for (size_t index = 0; index < 5 * counts.size(); ++index)
    ++counts[random.draw_below(counts.size())].fired;
  counts.back() = {1, 1};
  Bytes compressed = compress_path_counts(pack_path_counts(counts));
  EXPECT_LT(compressed.size(), counts.size());
  std::vector<PathCount> unpacked;
  add_path_counts(unpacked, compressed);
  EXPECT_EQ(unpacked, counts);
  compressed.resize(compressed.size() / 2);
  add_path_counts(unpacked, compressed);
  EXPECT_EQ(unpacked, counts);
}

TEST(PathCounts, survive_packing) {
  Random random(1);
  std::vector<PathCount> counts(kMaxPathCount);
  for (int index = 0; index < 500; ++index) {
    const uint64_t fired = random.draw_bits() >> random.draw_below(64) | 1;
    counts[random.draw_below(kMaxPathCount)] = {fired, fired / 3};
  }
  counts.back() = {1, 0};
  std::vector<PathCount> unpacked;
  add_path_counts(unpacked, compress_path_counts(pack_path_counts(counts)));
  EXPECT_EQ(unpacked, counts);
}

TEST(MenuState, merge_decided_changes_and_inherit_unstarted_ones) {
  MenuState state;
  state.apply(MenuRecord{.run = 1, .menu = {.paths = {{"a"}, {"b"}}}});
  state.apply(PrescaleChange{1, 3, {{0, 5}}});
  state.apply(PrescaleChange{1, 9, {{1, 7}}});
  state.apply(PrescaleStart{1, 100});
  state.merge_changes(99);
  EXPECT_THAT(state.run_menu.get_prescales(state.run_menu.get_version(99)), ElementsAre(1, 1));
  state.merge_changes(100);
  EXPECT_EQ(state.run_menu.changes.size(), 1);
  EXPECT_THAT(state.run_menu.get_prescales(state.run_menu.get_version(1000)), ElementsAre(5, 1));
  EXPECT_THAT(RunMenu{state.get_latest_menu()}.get_prescales(0), ElementsAre(5, 7));
}

TEST(KeptEvent, encode_whole_size_only_if_it_is_recorded) {
  KeptEvent event{3, kEventSelectionError, 0b101};
  const size_t plain_size = encode(event).size();
  event.whole_size = 1000;
  EXPECT_EQ(encode(event).size(), plain_size + sizeof event.whole_size);
  const KeptEvent decoded = decode<KeptEvent>(encode(event)).value();
  EXPECT_EQ(decoded.whole_size, 1000);
  EXPECT_EQ(decoded.flags, kEventSelectionError);
}

TEST(KeptEvent, encode_high_paths_only_if_it_has_them) {
  KeptEvent event{3, kEventSelectionError, 0b101};
  EXPECT_EQ(encode(event).size(), 14);
  event.high_paths = {64, 4095};
  const KeptEvent decoded = decode<KeptEvent>(encode(event)).value();
  EXPECT_EQ(decoded.flags, kEventSelectionError);
  EXPECT_THAT(decoded.get_paths(), ElementsAre(0, 2, 64, 4095));
  event.high_paths = {4096};
  EXPECT_FALSE(decode<KeptEvent>(encode(event)));
}

TEST(EventTrailer, detect_each_damaged_byte_and_another_event) {
  Bytes products;
  append_product(products, {"jets", view_text("12345")});
  append_product(products, {"empty", {}});
  const EventContext context{3, 9, "v1"};
  Bytes trailer = encode_event_trailer(7, context, PathList{64}, products);
  const EventTrailerView view = parse_event_trailer(trailer, 7).value();
  EXPECT_TRUE(std::ranges::equal(view.products.at(0).data, view_text("12345")));
  EXPECT_EQ(view.products.at(1).name, "empty");
  EXPECT_EQ(view.context, context);
  EXPECT_FALSE(parse_event_trailer(trailer, 8));
  for (size_t index = 0; index < trailer.size(); ++index) {
    EXPECT_FALSE(parse_event_trailer(ByteView(trailer).first(index), 7));
    trailer[index] ^= 1;
    EXPECT_FALSE(parse_event_trailer(trailer, 7));
    trailer[index] ^= 1;
  }
}

}  // namespace
}  // namespace talvik
