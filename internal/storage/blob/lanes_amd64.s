#include "textflag.h"

// SHA-256 of two messages at once. Each SHA256RNDS2 of one message waits for the previous one, which
// leaves the unit idle half of the time.
//
// The first message has its state in X1 and X2, and the last 16 words of its schedule in X3 to X6.
// The second has them in X7 and X8, and in X9 to X12.

#define LOAD_WORDS(index, input, words) \
	VMOVDQU (16*index)(input), words; \
	VPSHUFB X14, words, words

#define FOUR_ROUNDS(index, words, abef, cdgh) \
	VPADDD      (16*index)(BX), words, X0; \
	SHA256RNDS2 X0, abef, cdgh;            \
	VPSHUFD     $0x0e, X0, X0;             \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND_SCHEDULE replaces the words t to t+3 of the schedule by the words t+16 to t+19.
#define EXTEND_SCHEDULE(words, plus4, plus8, plus12) \
	SHA256MSG1 plus4, words;           \
	VPALIGNR   $4, plus8, plus12, X13; \
	VPADDD     X13, words, words;      \
	SHA256MSG2 plus12, words

#define KEEP_SCHEDULE(words, plus4, plus8, plus12)

#define SIXTEEN_ROUNDS(updateSchedule) \
	FOUR_ROUNDS(0, X3, X1, X2); updateSchedule(X3, X4, X5, X6); \
	FOUR_ROUNDS(0, X9, X7, X8); updateSchedule(X9, X10, X11, X12); \
	FOUR_ROUNDS(1, X4, X1, X2); updateSchedule(X4, X5, X6, X3); \
	FOUR_ROUNDS(1, X10, X7, X8); updateSchedule(X10, X11, X12, X9); \
	FOUR_ROUNDS(2, X5, X1, X2); updateSchedule(X5, X6, X3, X4); \
	FOUR_ROUNDS(2, X11, X7, X8); updateSchedule(X11, X12, X9, X10); \
	FOUR_ROUNDS(3, X6, X1, X2); updateSchedule(X6, X3, X4, X5); \
	FOUR_ROUNDS(3, X12, X7, X8); updateSchedule(X12, X9, X10, X11); \
	ADDQ $64, BX

#define ADD_TO_STATE(index, variables) \
	VPADDD  (16*index)(AX), variables, variables; \
	VMOVDQU variables, (16*index)(AX)

// func hashBlockPairs(states *[laneCount]laneState, first, second *byte, size int)
TEXT ·hashBlockPairs(SB), NOSPLIT, $0-32
	MOVQ states+0(FP), AX
	MOVQ first+8(FP), SI
	MOVQ second+16(FP), DI
	MOVQ size+24(FP), CX

	VMOVDQU byteOrder<>(SB), X14
	VMOVDQU 0(AX), X1
	VMOVDQU 16(AX), X2
	VMOVDQU 32(AX), X7
	VMOVDQU 48(AX), X8

nextBlock:
	LOAD_WORDS(0, SI, X3)
	LOAD_WORDS(1, SI, X4)
	LOAD_WORDS(2, SI, X5)
	LOAD_WORDS(3, SI, X6)
	LOAD_WORDS(0, DI, X9)
	LOAD_WORDS(1, DI, X10)
	LOAD_WORDS(2, DI, X11)
	LOAD_WORDS(3, DI, X12)

	LEAQ roundConstants<>(SB), BX
	SIXTEEN_ROUNDS(EXTEND_SCHEDULE)
	SIXTEEN_ROUNDS(EXTEND_SCHEDULE)
	SIXTEEN_ROUNDS(EXTEND_SCHEDULE)
	SIXTEEN_ROUNDS(KEEP_SCHEDULE)

	ADD_TO_STATE(0, X1)
	ADD_TO_STATE(1, X2)
	ADD_TO_STATE(2, X7)
	ADD_TO_STATE(3, X8)

	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JG   nextBlock
	RET

DATA byteOrder<>+0(SB)/8, $0x0405060700010203
DATA byteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteOrder<>(SB), RODATA|NOPTR, $16

// The first 32 fractional bits of the cube roots of the first 64 primes, two in each value.
DATA roundConstants<>+0(SB)/8, $0x71374491428a2f98
DATA roundConstants<>+8(SB)/8, $0xe9b5dba5b5c0fbcf
DATA roundConstants<>+16(SB)/8, $0x59f111f13956c25b
DATA roundConstants<>+24(SB)/8, $0xab1c5ed5923f82a4
DATA roundConstants<>+32(SB)/8, $0x12835b01d807aa98
DATA roundConstants<>+40(SB)/8, $0x550c7dc3243185be
DATA roundConstants<>+48(SB)/8, $0x80deb1fe72be5d74
DATA roundConstants<>+56(SB)/8, $0xc19bf1749bdc06a7
DATA roundConstants<>+64(SB)/8, $0xefbe4786e49b69c1
DATA roundConstants<>+72(SB)/8, $0x240ca1cc0fc19dc6
DATA roundConstants<>+80(SB)/8, $0x4a7484aa2de92c6f
DATA roundConstants<>+88(SB)/8, $0x76f988da5cb0a9dc
DATA roundConstants<>+96(SB)/8, $0xa831c66d983e5152
DATA roundConstants<>+104(SB)/8, $0xbf597fc7b00327c8
DATA roundConstants<>+112(SB)/8, $0xd5a79147c6e00bf3
DATA roundConstants<>+120(SB)/8, $0x1429296706ca6351
DATA roundConstants<>+128(SB)/8, $0x2e1b213827b70a85
DATA roundConstants<>+136(SB)/8, $0x53380d134d2c6dfc
DATA roundConstants<>+144(SB)/8, $0x766a0abb650a7354
DATA roundConstants<>+152(SB)/8, $0x92722c8581c2c92e
DATA roundConstants<>+160(SB)/8, $0xa81a664ba2bfe8a1
DATA roundConstants<>+168(SB)/8, $0xc76c51a3c24b8b70
DATA roundConstants<>+176(SB)/8, $0xd6990624d192e819
DATA roundConstants<>+184(SB)/8, $0x106aa070f40e3585
DATA roundConstants<>+192(SB)/8, $0x1e376c0819a4c116
DATA roundConstants<>+200(SB)/8, $0x34b0bcb52748774c
DATA roundConstants<>+208(SB)/8, $0x4ed8aa4a391c0cb3
DATA roundConstants<>+216(SB)/8, $0x682e6ff35b9cca4f
DATA roundConstants<>+224(SB)/8, $0x78a5636f748f82ee
DATA roundConstants<>+232(SB)/8, $0x8cc7020884c87814
DATA roundConstants<>+240(SB)/8, $0xa4506ceb90befffa
DATA roundConstants<>+248(SB)/8, $0xc67178f2bef9a3f7
GLOBL roundConstants<>(SB), RODATA|NOPTR, $256
