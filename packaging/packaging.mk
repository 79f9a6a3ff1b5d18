PREFIX ?= /usr/local

.PHONY: package image install

package: configure
	cmake --build $(BUILD) -j $(JOBS) --target sparsefs
	python packaging/build_package.py --binary $(BUILD)/bin/sparsefs --archives $(BUILD)

image: build
	python packaging/build_image.py --binary $(BUILD)/bin/sparsefs --output $(BUILD)

install: configure
	cmake --build $(BUILD) -j $(JOBS) --target sparsefs
	python packaging/build_package.py --binary $(BUILD)/bin/sparsefs --install "$(DESTDIR)$(PREFIX)"
