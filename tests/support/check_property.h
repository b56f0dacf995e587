#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/detail/TestListenerAdapter.h>

#include <algorithm>
#include <sstream>

namespace talvik {

/// Runs `property` on 300 cases. Unlike rc::check, it has a fixed seed whatever RC_PARAMS says.
template <class Property>
void check_property(Property&& property) {
  rc::detail::TestParams parameters;
  parameters.seed = 1;
  parameters.maxSuccess = 300;
  rc::detail::TestListenerAdapter listener;
  const rc::detail::TestResult result = rc::detail::checkTestable(
      std::forward<Property>(property), rc::detail::TestMetadata(), parameters, listener);
  std::ostringstream message;
  printResultMessage(result, message);
  EXPECT_TRUE(result.is<rc::detail::SuccessResult>()) << message.str();
}

/// Draws a value in [`min`, `max`] inside a property.
inline size_t draw_between(size_t min, size_t max) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(min, max + 1));
}

}  // namespace talvik
