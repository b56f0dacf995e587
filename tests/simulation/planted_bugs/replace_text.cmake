# Copies INPUT to OUTPUT with REPLACEMENT instead of ORIGINAL.
file(READ ${INPUT} text)
string(FIND "${text}" "${ORIGINAL}" position)
if(position EQUAL -1)
  message(FATAL_ERROR "${INPUT} no longer contains '${ORIGINAL}': update the planted bug")
endif()
string(REPLACE "${ORIGINAL}" "${REPLACEMENT}" text "${text}")
file(WRITE ${OUTPUT} "${text}")
