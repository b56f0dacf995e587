# Writes OUTPUT from src/base/version.cpp.in. It runs at every build, and leaves an unchanged file
# alone, so that a new commit recompiles one small file.
set(commit "$Format:%H$")  # `git archive` replaces this; see .gitattributes.
if(commit MATCHES "^[0-9a-f]+$")
  string(SUBSTRING ${commit} 0 12 commit)
elseif(EXISTS ${SOURCE_DIRECTORY}/.git)
  execute_process(COMMAND git describe --always --dirty --abbrev=12 --exclude=*
    WORKING_DIRECTORY ${SOURCE_DIRECTORY} OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE)
endif()
if(NOT commit MATCHES "^[0-9a-f]+(-dirty)?$")
  set(commit unknown)
endif()
configure_file(${SOURCE_DIRECTORY}/src/base/version.cpp.in ${OUTPUT} @ONLY)
