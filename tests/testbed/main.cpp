#include <gtest/gtest.h>

#include "testbed/faults/testbed.h"

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  talvik::enter_private_network();
  return RUN_ALL_TESTS();
}
